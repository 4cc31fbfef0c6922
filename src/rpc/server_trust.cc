#include "rpc/server_trust.h"

#include <algorithm>
#include <ctime>

#include "base/fork_guard.h"

namespace fidelis {
namespace {

struct SharedTrust {
  Mutex mutex;
  std::shared_ptr<const ServerTrust> trust FIDELIS_GUARDED_BY(mutex) =
      std::make_shared<ServerTrust>();
};

/// Never destroyed, because I/O threads may use it while the process exits.
SharedTrust& get_shared_trust() {
  static auto* const shared = new SharedTrust;
  return *shared;
}

/// Returns "" for an acceptable peer.
std::string_view find_refusal_reason(const PeerIdentity& peer) {
  if (std::time(nullptr) >= peer.expiry_unix_seconds) return "has expired";
  if (peer.role != Role::kServer) return "";
  if (peer.signer == Signer::kIssuer) return "is signed by an issuer of user certificates";
  const auto trust = get_server_trust();
  if (is_server_revoked(*trust, peer)) return "is revoked";
  const auto& listed = trust->listed_fingerprints;
  const bool is_listed = listed.empty() || listed.contains(peer.key_fingerprint);
  return peer.signer == Signer::kCurrentRoot || is_listed ? "" : "is not listed by the cluster";
}

}  // namespace

void add_server_trust(ServerTrust trust, bool is_renewal) {
  SharedTrust& shared = get_shared_trust();
  const ProcessLock lock(shared.mutex);
  for (const auto member :
       {&ServerTrust::revoked_fingerprints, &ServerTrust::revoked_serial_numbers,
        &ServerTrust::revoked_hosts, &ServerTrust::listed_fingerprints,
        &ServerTrust::revoked_machines, &ServerTrust::replacement_fingerprints}) {
    const std::set<std::string>& known = (*shared.trust).*member;
    (trust.*member).insert(known.begin(), known.end());
  }
  const auto& known_keys = shared.trust->replacement_keys;
  trust.replacement_keys.insert(known_keys.begin(), known_keys.end());
  const auto& known_machines = shared.trust->revoked_machines_by_root;
  trust.revoked_machines_by_root.insert(known_machines.begin(), known_machines.end());
  const size_t serial_count = trust.revoked_serial_numbers.size();
  const bool is_revocation =
      !is_renewal && serial_count > shared.trust->revoked_serial_numbers.size();
  trust.serial_count_at_last_revocation =
      is_revocation ? serial_count : shared.trust->serial_count_at_last_revocation;
  shared.trust = std::make_shared<ServerTrust>(std::move(trust));
}

std::shared_ptr<const ServerTrust> get_server_trust() {
  const ProcessLock lock(get_shared_trust().mutex);
  return get_shared_trust().trust;
}

bool is_server_revoked(const ServerTrust& trust, const PeerIdentity& server) {
  return trust.revoked_fingerprints.contains(server.key_fingerprint) ||
         trust.revoked_serial_numbers.contains(server.serial_number) ||
         ((trust.revoked_machines.contains(server.name) ||
           std::ranges::any_of(trust.revoked_machines_by_root,
                               [&](const auto& entry) {
                                 return entry.second == server.name &&
                                        entry.first == server.root_fingerprint;
                               })) &&
          !trust.replacement_fingerprints.contains(server.key_fingerprint));
}

bool is_machine_revoked(const ServerTrust& trust, const std::string& machine) {
  // The name stays revoked after the machine has received new keys.
  return trust.revoked_machines.contains(machine) &&
         std::ranges::none_of(trust.replacement_keys, [&](const auto& key) {
           return key.first == machine && !trust.revoked_fingerprints.contains(key.second);
         });
}

Status check_connection_peer(const PeerIdentity& peer) {
  const std::string_view reason = find_refusal_reason(peer);
  if (reason.empty()) return {};
  return make_error(ErrorCode::kUnavailable, "the certificate of \"{}\" {}: serial_number={}",
                    peer.name, reason, peer.serial_number);
}

}  // namespace fidelis
