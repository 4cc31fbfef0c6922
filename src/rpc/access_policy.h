#pragma once

#include <map>
#include <set>
#include <string>

#include "proto/access.pb.h"
#include "rpc/server_trust.h"

namespace fidelis {

/// Decides who has access. It is immutable and does no I/O.
class AccessPolicy {
 public:
  /// Adds the revocations that follow from the two lists to those of `state`, so a list that has
  /// lost one readmits nobody.
  explicit AccessPolicy(proto::AccessState state);

  const proto::AccessState& get_state() const { return state_; }
  bool is_revoked(const std::string& fingerprint) const {
    return revoked_keys_.contains(fingerprint);
  }
  ServerTrust make_server_trust() const;

  /// Returns the time at which the access of `user` ends. Errors: kPermissionDenied for a revoked
  /// key; kNotFound when a later list may still grant access.
  Result<int64_t> find_access_end(const PeerIdentity& user, int64_t unix_seconds) const;

 private:
  /// Returns those that follow from the state and `added_list`.
  proto::AccessList collect_revocations(const proto::AccessList& added_list);

  proto::AccessState state_;
  std::multimap<std::string, proto::ListedKey> user_keys_;
  std::map<std::string, proto::ListedKey> revoked_keys_;
  std::set<std::string> revoked_serial_numbers_;
};

}  // namespace fidelis
