#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "catalog/coordinator_context.h"
#include "coordinator/operations/access_service.h"
#include "coordinator/operations/issuer_cache.h"
#include "proto/stripe.pb.h"
#include "proto/user.pb.h"

namespace fidelis {

/// Serves the methods of proto/user.proto. Each change is a catalog event, so it survives the loss
/// of etcd.
class UserService {
 public:
  UserService(const CoordinatorContext& context, AccessService& access, IssuerConfig issuer,
              std::filesystem::path etcd_ca_file);

 private:
  using Certificate = proto::IssueCertificateResponse;

  /// Serves a request that `change` applies to the catalog, and announces the change.
  template <typename Request, typename Response>
  void add_write_method(Access access,
                        Result<Response> (UserService::*change)(const CatalogSnapshot&,
                                                                const Request&,
                                                                const PeerIdentity& caller));

  Result<Certificate> add_user(const CatalogSnapshot& snapshot,
                               const proto::AddUserRequest& request, const PeerIdentity& caller);
  Result<Certificate> renew_user(const CatalogSnapshot& snapshot,
                                 const proto::RenewUserRequest& request,
                                 const PeerIdentity& caller);
  Result<proto::Empty> update_user(const CatalogSnapshot& snapshot,
                                   const proto::UpdateUserRequest& request,
                                   const PeerIdentity& caller);
  Result<proto::Empty> revoke_keys(const CatalogSnapshot& snapshot,
                                   const proto::RevokeUserRequest& request,
                                   const PeerIdentity& caller);
  Result<proto::ListUsersResponse> list_users(const proto::ListUsersRequest& request);

  AccessPolicy make_policy(const CatalogSnapshot& snapshot) const;
  Result<std::vector<CertificatePointer>> read_roots() const;
  /// During a rotation it calls every server, so it must not run inside a transaction.
  Result<std::monostate> refresh_unused_roots();
  /// Appends a new certificate to `user`.
  Status sign_certificate(const AccessPolicy& policy, proto::UserRecord& user) const;
  Result<Certificate> make_response(const proto::UserRecord& user) const;
  Result<Certificate> save_certificate(const CatalogSnapshot& snapshot,
                                       const proto::UserRecord& user, Transaction transaction);

  const CoordinatorContext& context_;
  AccessService& access_;
  const IssuerConfig issuer_;
  mutable IssuerCache issuer_cache_{issuer_};
  const std::filesystem::path etcd_ca_file_;
  mutable Mutex mutex_;
  /// The fingerprints of the former roots that no server has reported as its current one.
  std::set<std::string> unused_roots_ FIDELIS_GUARDED_BY(mutex_);
  /// A machine in service has not reported its root, so it may use any of `unused_roots_`.
  bool has_absent_machine_ FIDELIS_GUARDED_BY(mutex_) = false;
  SharedRequest<std::monostate> root_refresh_{[this] { return refresh_unused_roots(); }};
};

}  // namespace fidelis
