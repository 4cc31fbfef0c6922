#pragma once

#include <filesystem>

#include "base/result.h"

namespace fidelis {

/// Errors: kFailedPrecondition when `directory` lies at or below a mount point of `fstab_file` that
/// is not mounted. The later mount would hide whatever is written there.
Status check_mounts(const std::filesystem::path& directory,
                    const std::filesystem::path& fstab_file = "/etc/fstab");

}  // namespace fidelis
