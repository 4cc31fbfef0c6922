#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace fidelis {

/// Returns the absolute path without symbolic links, ending with a slash. It need not exist.
std::string resolve_directory(const std::filesystem::path& path);

/// Returns the present mount points at or above `directory`, outermost first and in the same form.
std::vector<std::string> list_enclosing_mounts(const std::filesystem::path& directory);

/// Errors: kFailedPrecondition when `directory` lies at or below a mount point of `fstab_file` that
/// is not mounted. The later mount would hide whatever is written there.
Status check_mounts(const std::filesystem::path& directory,
                    const std::filesystem::path& fstab_file = "/etc/fstab");

}  // namespace fidelis
