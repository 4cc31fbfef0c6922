#pragma once

#include <memory>
#include <set>
#include <string>
#include <utility>

#include "base/result.h"
#include "rpc/identity.h"

namespace fidelis {

/// What a process knows about servers' keys. A fingerprint identifies a key in any cluster, so all
/// clients and listeners of a process share one instance, and none can miss a revocation.
struct ServerTrust {
  std::set<std::string> revoked_fingerprints;
  std::set<std::string> revoked_serial_numbers;
  /// The addresses in the certificates of revoked etcd keys.
  std::set<std::string> revoked_hosts;
  /// Unless it is empty, only these keys are accepted under a former root.
  std::set<std::string> listed_fingerprints;
  /// A server with one of these names needs one of `replacement_fingerprints`.
  std::set<std::string> revoked_machines;
  std::set<std::string> replacement_fingerprints;
  /// The same keys, as pairs of a machine name and a fingerprint.
  std::set<std::pair<std::string, std::string>> replacement_keys;
  /// The same as `revoked_machines` for a client, which may use several clusters: pairs of a root's
  /// fingerprint and a name.
  std::set<std::pair<std::string, std::string>> revoked_machines_by_root;
  /// The size of `revoked_serial_numbers` after its last growth other than by a renewal.
  /// add_server_trust() sets it.
  size_t serial_count_at_last_revocation = 0;
};

/// These are thread-safe. The sets only grow. `is_renewal` says that the added serial numbers are
/// those that set-up has issued for keys that were revoked already.
void add_server_trust(ServerTrust trust, bool is_renewal = false);
std::shared_ptr<const ServerTrust> get_server_trust();

bool is_server_revoked(const ServerTrust& trust, const PeerIdentity& server);
/// Whether `machine` is revoked by name, and has no valid new key.
bool is_machine_revoked(const ServerTrust& trust, const std::string& machine);

/// Whether a connection with `peer` may start or continue. Errors: kUnavailable, so that a client
/// tries another server, for an expired certificate and for a server that is not trusted.
Status check_connection_peer(const PeerIdentity& peer);

}  // namespace fidelis
