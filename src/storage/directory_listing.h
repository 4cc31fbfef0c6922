#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <vector>

#include "base/result.h"

namespace fidelis {

/// Returns the paths of the entries of `directory`, sorted.
Result<std::vector<std::filesystem::path>> list_directory(const std::filesystem::path& directory);

/// Succeeds when the file is absent. Not durable until the directory is synced.
Status remove_file(const std::filesystem::path& path);

/// As stat(2), and timed like the other file operations. Errors: kNotFound; kIoError.
Result<struct stat> read_file_status(const std::filesystem::path& path);

}  // namespace fidelis
