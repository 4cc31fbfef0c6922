#include "rpc/access_policy.h"

#include <algorithm>
#include <array>

#include "rpc/certificate.h"
#include "rpc/listed_keys.h"

namespace fidelis {

AccessPolicy::AccessPolicy(proto::AccessState state) : state_(std::move(state)) {
  *state_.mutable_revocations() = collect_revocations({});
  if (state_.has_reported_revocations()) {
    *state_.mutable_reported_revocations() = collect_revocations(state_.reported_revocations());
  }
  for (const proto::AccessList* list : {&state_.catalog_list(), &state_.setup_list()}) {
    for (const proto::ListedKey& key : list->keys()) {
      if (parse_role(key.role()) != Role::kServer) user_keys_.emplace(key.fingerprint(), key);
    }
  }
}

proto::AccessList AccessPolicy::collect_revocations(const proto::AccessList& added_list) {
  const std::array lists = {&state_.catalog_list(), &state_.former_setup_list(),
                            &state_.setup_list(), &state_.revocations(), &added_list};
  for (const proto::AccessList* list : lists) {
    revoked_serial_numbers_.insert(list->revoked_serial_numbers().begin(),
                                   list->revoked_serial_numbers().end());
  }
  std::map<std::string, proto::ListedKey> keys;
  for (const proto::AccessList* list : lists) {
    for (const proto::ListedKey& key : list->keys()) merge_key(key, keys[key.fingerprint()]);
  }
  proto::AccessList revocations;
  for (auto& [fingerprint, key] : keys) {
    const bool has_revoked_certificate = std::ranges::any_of(
        key.serial_numbers(),
        [&](const auto& number) { return revoked_serial_numbers_.contains(number); });
    if (!key.is_revoked() && !has_revoked_certificate) continue;
    key.set_is_revoked(true);
    std::ranges::sort(*key.mutable_serial_numbers());
    *revocations.add_keys() = revoked_keys_[fingerprint] = key;
  }
  revocations.mutable_revoked_serial_numbers()->Assign(revoked_serial_numbers_.begin(),
                                                       revoked_serial_numbers_.end());
  return revocations;
}

ServerTrust AccessPolicy::make_server_trust() const {
  ServerTrust trust{.revoked_serial_numbers = revoked_serial_numbers_};
  for (const auto& [fingerprint, key] : revoked_keys_) {
    if (parse_role(key.role()) != Role::kServer) continue;
    trust.revoked_fingerprints.insert(fingerprint);
    if (!key.host().empty()) trust.revoked_hosts.insert(key.host());
    if (key.revokes_machine()) trust.revoked_machines.insert(key.name());
    trust.revoked_serial_numbers.insert(key.serial_numbers().begin(), key.serial_numbers().end());
  }
  // A list without any revoked key of a machine is from another copy of the set-up directory, so
  // its keys of that machine are no replacements.
  std::set<std::string> known_machines;
  for (const proto::ListedKey& key : state_.setup_list().keys()) {
    if (trust.revoked_fingerprints.contains(key.fingerprint()) &&
        trust.revoked_machines.contains(key.name())) {
      known_machines.insert(key.name());
    }
  }
  for (const proto::ListedKey& key : state_.setup_list().keys()) {
    if (parse_role(key.role()) != Role::kServer) continue;
    trust.listed_fingerprints.insert(key.fingerprint());
    if (known_machines.contains(key.name()) && !is_revoked(key.fingerprint())) {
      trust.replacement_fingerprints.insert(key.fingerprint());
      trust.replacement_keys.emplace(key.name(), key.fingerprint());
    }
  }
  return trust;
}

Result<int64_t> AccessPolicy::find_access_end(const PeerIdentity& user,
                                              int64_t unix_seconds) const {
  const auto refuse_user = [&](ErrorCode code, std::string_view reason) {
    return make_error(code, "{}: user={} serial_number={}", reason, user.name, user.serial_number);
  };
  if (is_revoked(user.key_fingerprint) || revoked_serial_numbers_.contains(user.serial_number)) {
    return refuse_user(ErrorCode::kPermissionDenied, "the certificate is revoked");
  }
  // A host whose files predate listed_keys can know set-up's administrator only by name.
  bool is_listed = state_.setup_list().keys().empty() && user.signer != Signer::kIssuer &&
                   user.name == kSetupAdministratorName && user.role == Role::kAdmin;
  int64_t end_time = user.expiry_unix_seconds;
  const auto [first, last] = user_keys_.equal_range(user.key_fingerprint);
  for (auto entry = first; entry != last; ++entry) {
    const proto::ListedKey& key = entry->second;
    if (key.name() != user.name || key.role() != get_role_name(user.role)) continue;
    is_listed = true;
    if (key.end_unix_seconds() != 0) end_time = std::min(end_time, key.end_unix_seconds());
  }
  if (!is_listed) {
    return refuse_user(ErrorCode::kNotFound, "the certificate is not listed by the cluster");
  }
  if (unix_seconds < end_time) return end_time;
  return refuse_user(ErrorCode::kNotFound, "the access ended at " + format_unix_time(end_time));
}

}  // namespace fidelis
