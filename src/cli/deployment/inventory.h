#pragma once

#include <filesystem>
#include <string>

#include "cli/deployment/deployment_directory.h"

namespace fidelis {

struct InventoryOptions {
  /// A coordinator stores its data in a subdirectory named after its machine.
  std::string state_directory = "/var/lib/fidelis";
  /// A coordinator takes 5 ports from here, and node I takes 2 from `base_port` + 10 + 2 I.
  uint16_t base_port = 7400;
  int coordinator_count = kDefaultCoordinatorCount;
};

/// Adds the hosts and disks of `inventory_file` that `deployment` lacks. Each line is
/// `NAME ADDRESS DIRECTORY...`, unless a header row names the columns (docs/reference/tables.md).
/// Known nodes keep their IDs and ports, and stay in the deployment when the file omits them.
/// Coordinators are spread over the racks, and existing ones are kept. Errors name the line.
Status merge_inventory(const std::filesystem::path& inventory_file, const InventoryOptions& options,
                       proto::Deployment& deployment);

}  // namespace fidelis
