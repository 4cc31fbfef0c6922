#pragma once

#include "cli/deployment/deployment_directory.h"
#include "executor/session.h"

namespace fidelis {

/// Writes the credentials and configuration files of a deployment. An existing configuration file
/// is kept unless `rewrites_configs`.
Status generate_files(const DeploymentDirectory& directory, bool rewrites_configs,
                      CredentialChange change);

/// Returns the content of a client.toml that lies beside the files of `config.tls`.
std::string format_client_config(const SessionConfig& config);

}  // namespace fidelis
