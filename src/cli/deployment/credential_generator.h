#pragma once

#include "cli/deployment/deployment_directory.h"
#include "rpc/identity.h"

namespace fidelis {

/// Writes the authorities, certificates, keys and key lists of a deployment. A key is always kept.
/// A root that cannot certify issuers has been copied to the coordinators, so it is rotated first.
Status generate_credentials(const DeploymentDirectory& directory, CredentialChange change);

/// Returns ca.crt, `name`.crt and `name`.key in `directory`.
TlsFiles make_tls_files(const std::filesystem::path& directory, const std::string& name);

/// `name` is "server", "etcd" or "issuer".
TlsFiles make_machine_tls_files(const DeploymentDirectory& directory,
                                const proto::MachineLayout& machine, const std::string& name);

}  // namespace fidelis
