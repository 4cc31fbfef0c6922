#pragma once

#include <filesystem>

namespace fidelis {

/// Whether `path` is a pipe, a socket or a character device, whose end does not show whether its
/// producer failed. "-" is stdin. Does not open `path`, which would block on a FIFO. Returns false
/// for a path that cannot be examined, which its reader reports.
bool is_stream_path(const std::filesystem::path& path);

}  // namespace fidelis
