#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"

namespace fidelis {

/// Atomically writes the line "fidelis-1 `cluster_id` DIGEST" and then `content`. DIGEST is the
/// hexadecimal XXH3-128 of `content`.
Status write_cluster_file(const std::filesystem::path& path, std::string_view cluster_id,
                          std::string_view content);

/// Returns the content. Errors: kNotFound; kCorruption for a damaged file or another cluster's.
Result<std::string> read_cluster_file(const std::filesystem::path& path,
                                      std::string_view cluster_id);

}  // namespace fidelis
