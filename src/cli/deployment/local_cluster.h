#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/deployment/deployment_directory.h"

namespace fidelis {

struct LocalClusterOptions {
  /// The defaults are those of the existing cluster, else 24 and 1. A cluster can only grow.
  std::optional<int> machine_count;
  std::optional<int> nodes_per_machine;
  /// The default is that of the existing cluster, else no labels.
  std::optional<int> rack_count;
  ConfigOverrides overrides;
  /// Empty for all.
  std::vector<std::string> selected_machines;
  bool waits_until_ready = true;
  double timeout_seconds = 300;
};

/// Sets up a cluster on loopback ports in `path`, and starts its processes that are not running.
Status start_local_cluster(const std::filesystem::path& path, const LocalClusterOptions& options);

/// Ends the cluster's processes and keeps its data.
Status stop_local_cluster(const std::filesystem::path& path);

}  // namespace fidelis
