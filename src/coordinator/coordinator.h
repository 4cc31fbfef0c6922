#pragma once

#include <filesystem>
#include <functional>

#include "base/result.h"

namespace fidelis {

/// Fails on a configuration file that run_coordinator() would refuse.
Status check_coordinator_config(const std::filesystem::path& config_path);

/// Starts a coordinator from its configuration file, serves until `wait_for_stop` returns, and
/// stops it.
Status run_coordinator(const std::filesystem::path& config_path,
                       const std::function<void()>& wait_for_stop);

}  // namespace fidelis
