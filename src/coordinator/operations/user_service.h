#pragma once

#include <string>
#include <vector>

#include "catalog/coordinator_context.h"
#include "proto/stripe.pb.h"
#include "proto/user.pb.h"
#include "rpc/certificate_authority.h"

namespace fidelis {

/// Serves the methods of proto/user.proto. Each change is a catalog event, so it survives the loss
/// of etcd.
class UserService {
 public:
  UserService(const CoordinatorContext& context, CertificateAuthority authority);

 private:
  Result<proto::IssueCertificateResponse> add_user(const proto::AddUserRequest& request);
  Result<proto::IssueCertificateResponse> renew_user(const PeerIdentity& caller);
  Result<proto::Empty> revoke_user(const proto::RevokeUserRequest& request,
                                   const PeerIdentity& caller);
  Result<proto::ListUsersResponse> list_users(const proto::ListUsersRequest& request);

  /// Appends a new certificate to `user` and saves the record.
  Status issue_certificate(const CatalogSnapshot& snapshot, proto::UserRecord& user);
  Result<proto::IssueCertificateResponse> acknowledge_certificate(const proto::UserRecord& user);
  /// A server that misses this learns of it from its next heartbeat or from the catalog.
  void announce_revocations(const std::vector<std::string>& serial_numbers);

  const CoordinatorContext& context_;
  const CertificateAuthority authority_;
};

std::vector<std::string> collect_revoked_serial_numbers(const CatalogSnapshot& snapshot);

}  // namespace fidelis
