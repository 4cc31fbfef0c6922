#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "etcd/etcd_config.h"

// etcd's CRL names only the known certificates of a revoked key. Every etcd certificate has the
// address of its host, so name constraints on the root refuse the unknown ones too.

namespace fidelis {

class PeerDirectory;

/// Returns the hosts of revoked etcd keys, except those that a member or a standby with a valid key
/// uses.
std::set<std::string> list_refused_hosts(const PeerDirectory& directory);

/// Whether each revoked etcd key's address is one of those, or that of an accepted coordinator.
bool can_refuse_revoked_hosts(const PeerDirectory& directory);

/// Returns the file of roots for an etcd member that is to refuse every certificate of
/// `refused_hosts`. etcd reads it only at its start.
Result<std::filesystem::path> prepare_root_file(const EtcdConfig& config,
                                                const std::set<std::string>& refused_hosts);

}  // namespace fidelis
