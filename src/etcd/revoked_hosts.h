#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "etcd/etcd_config.h"

// etcd's CRL names only the known certificates of a revoked key. Every etcd certificate has the
// address of its host, so name constraints on the root refuse the unknown ones too.

namespace fidelis {

class PeerDirectory;

struct RootConstraints {
  std::set<std::string> refused_hosts;
  /// The PEM certificates that are accepted although they have one of `refused_hosts`.
  std::set<std::string> pinned_certificates;

  bool operator==(const RootConstraints&) const = default;
};

/// Returns the PEM certificate of `config.tls` if release 0.1.0 created its root, and else "". Only
/// that release has issued certificates without listing them.
Result<std::string> read_pinnable_certificate(const EtcdConfig& config);

/// Refuses the hosts of revoked etcd keys, except those that a member or a standby with a valid key
/// uses. Under a root of 0.1.0, a host of only one such coordinator stays refused, and that
/// coordinator's certificate is pinned.
RootConstraints compute_root_constraints(const PeerDirectory& directory);

/// Whether each revoked etcd key's address is refused, or that of an accepted coordinator.
bool can_refuse_revoked_hosts(const PeerDirectory& directory);

/// Returns the file of roots for an etcd member that is to apply `root_constraints`. etcd reads it
/// only at its start.
Result<std::filesystem::path> prepare_root_file(const EtcdConfig& config,
                                                const RootConstraints& root_constraints);

}  // namespace fidelis
