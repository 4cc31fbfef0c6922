#pragma once

#include "cli/deployment/deployment_directory.h"

namespace fidelis {

/// Adds loopback machines and nodes to the deployment until it has these counts. The defaults are
/// the current counts, or 24 machines of 1 node. Errors: kInvalidArgument for a smaller count.
Status grow_local_deployment(DeploymentDirectory& directory, std::optional<int> machine_count,
                             std::optional<int> nodes_per_machine);

}  // namespace fidelis
