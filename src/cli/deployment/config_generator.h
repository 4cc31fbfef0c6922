#pragma once

#include "cli/deployment/deployment_directory.h"
#include "executor/session.h"

namespace fidelis {

struct GenerationOptions {
  bool rewrites_configs = false;
  bool renews_certificates = false;
};

/// Writes the certificates and configuration files of a deployment. An existing file is kept
/// unless `options` says otherwise; a key is always kept.
Status generate_files(const DeploymentDirectory& directory, GenerationOptions options);

/// Returns the content of a client.toml that lies beside the files of `config.tls`.
std::string format_client_config(const SessionConfig& config);

/// Returns ca.crt, `name`.crt and `name`.key in `directory`.
TlsFiles make_tls_files(const std::filesystem::path& directory, const std::string& name);

}  // namespace fidelis
