#pragma once

#include "cli/deployment/deployment_directory.h"

namespace fidelis {

/// A running server reads a changed option only at its next start, which is too late to learn that
/// the option is invalid. `node_config` and `coordinator_config` are the proposed files of the
/// first machine. Errors: kInvalidArgument.
Status check_server_options(const DeploymentDirectory& directory, const std::string& node_config,
                            const std::string& coordinator_config);

}  // namespace fidelis
