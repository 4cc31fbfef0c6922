#pragma once

#include "cli/deployment/deployment_directory.h"

namespace fidelis {

/// Adds loopback machines and nodes to the deployment until it has these counts. The defaults are
/// the current counts, or 24 machines of 1 node. Machine I gets the label rack-(I mod
/// `rack_count`). Errors: kInvalidArgument for fewer machines or nodes than before, or more racks
/// than machines.
Status grow_local_deployment(DeploymentDirectory& directory, std::optional<int> machine_count,
                             std::optional<int> nodes_per_machine, std::optional<int> rack_count);

}  // namespace fidelis
