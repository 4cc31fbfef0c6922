#include "coordinator/operations/user_service.h"

#include <openssl/x509v3.h>

#include <algorithm>
#include <ctime>
#include <memory>
#include <regex>

#include "coordinator/add_method.h"
#include "coordinator/operations/change_queue.h"
#include "coordinator/operations/revocation_targets.h"
#include "coordinator/operations/user_records.h"
#include "maintenance/maintenance_keys.h"
#include "rpc/server_trust.h"

namespace fidelis {
namespace {

constexpr uint32_t kMaxValidityDays = 3650;
constexpr int64_t kSecondsPerDay = 86400;
/// The end of the year 9999.
constexpr int64_t kMaxEndUnixSeconds = 253'402'300'800;
/// Each renewal is an event, which is kept for good. These bound its size and its rate.
constexpr int kMaxRecordedCertificateCount = 8;
constexpr int64_t kMaxRenewalsPerValidity = 12;
/// A coordinator whose clock differs more from the voters' signs no certificate.
constexpr int64_t kMaxClockOffsetSeconds = 3600;
/// How long a committed change waits for queued ones, to share their announcement.
constexpr Duration kMaxAnnouncementDelay = 3s;

Status check_end_time(int64_t end_unix_seconds) {
  if (end_unix_seconds >= 0 && end_unix_seconds <= kMaxEndUnixSeconds) return {};
  return make_error(ErrorCode::kInvalidArgument, "end_unix_seconds={} is out of range",
                    end_unix_seconds);
}

Status check_new_user(const proto::AddUserRequest& request) {
  static const std::regex kNamePattern(R"(\w[\w.@+-]{0,63})");
  if (request.name().size() > 64 || !std::regex_match(request.name(), kNamePattern)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "name=\"{}\" must be 1 to 64 ASCII letters, digits or any of _.@+-",
                      request.name());
  }
  if (parse_role(request.role()).value_or(Role::kServer) == Role::kServer) {
    return make_error(ErrorCode::kInvalidArgument, "role=\"{}\" must be reader, ingester or admin",
                      request.role());
  }
  if (request.validity_days() == 0 || request.validity_days() > kMaxValidityDays) {
    return make_error(ErrorCode::kInvalidArgument, "validity_days={} must be between 1 and {}",
                      request.validity_days(), kMaxValidityDays);
  }
  FIDELIS_TRY(check_end_time(request.end_unix_seconds()));
  if (request.end_unix_seconds() != 0 && request.end_unix_seconds() <= std::time(nullptr)) {
    return make_error(ErrorCode::kInvalidArgument, "the end date {} has passed",
                      format_unix_time(request.end_unix_seconds()));
  }
  return {};
}

/// The first renewal is always due, so that a new user can try it.
bool is_renewal_due(const proto::UserRecord& user) {
  const int64_t validity_seconds = user.validity_days() * kSecondsPerDay;
  const int64_t issue_time = user.certificates().rbegin()->expiry_unix_seconds() - validity_seconds;
  return user.certificates_size() == 1 ||
         std::time(nullptr) >= issue_time + validity_seconds / kMaxRenewalsPerValidity;
}

/// Whether the chain of `user` links one of `roots` to a later root that is not among them.
bool has_later_root(const proto::UserRecord& user, std::span<const CertificatePointer> roots) {
  const auto chain = parse_certificates(user.certificate());
  return chain && std::ranges::any_of(*chain, [&](const CertificatePointer& link) {
           const CertificateSummary summary = summarize_certificate(*link);
           const auto has_same_key = [&](const CertificatePointer& root) {
             return summarize_certificate(*root).key_fingerprint == summary.key_fingerprint;
           };
           return summary.role_name.empty() && std::ranges::none_of(roots, has_same_key) &&
                  is_signed_under(format_certificate(*link), roots);
         });
}

/// Whether no node of some machine that is neither drained nor revoked is among the reporters.
bool has_absent_machine(const CatalogSnapshot& snapshot, const AccessReports& reports) {
  std::set<std::string> reporting_machines;
  for (const auto& [node_id, node] : snapshot.get_nodes()) {
    if (reports.reporter_addresses.contains(node.record.address()))
      reporting_machines.insert(node.record.machine());
  }
  const proto::MaintenanceSettings settings = parse_maintenance_settings(snapshot);
  const auto trust = get_server_trust();
  return std::ranges::any_of(snapshot.get_nodes(), [&](const auto& entry) {
    const std::string& machine = entry.second.record.machine();
    return !reporting_machines.contains(machine) && !is_machine_drained(settings, machine) &&
           !is_machine_revoked(*trust, machine);
  });
}

}  // namespace

template <typename Request, typename Response>
void UserService::add_write_method(Access access,
                                   Result<Response> (UserService::*change)(const CatalogSnapshot&,
                                                                           const Request&,
                                                                           const PeerIdentity&)) {
  // With a queue per method, a revocation does not wait behind additions or renewals.
  const auto queue = std::make_shared<ChangeQueue>(kMaxAnnouncementDelay);
  context_.server.add_method<Request>(
      access, context_.pool,
      [this, access, change, queue](const Request& request, ServerCall& call) -> Result<Response> {
        FIDELIS_TRY(context_.audit_request(call.get_peer(), request));
        if constexpr (std::is_same_v<Response, Certificate>)
          FIDELIS_TRY(root_refresh_.get_result());
        Digest former_digest;
        Result<Response> response = Error{ErrorCode::kUnavailable, "the queued call was cancelled"};
        const TimePoint change_time = queue->run_change([&] {
          // Also when the caller was revoked during the wait, which closes its connection.
          if (call.is_cancelled()) return;
          response = retry_transaction(context_.catalog, [&](const CatalogSnapshot& snapshot) {
            former_digest = compute_access_digest(snapshot);
            return (this->*change)(snapshot, request, call.get_peer());
          });
        });
        if (!response) return response;
        // An administrator may repeat a command whose announcement was interrupted.
        if (access != Access::kAnyRole ||
            former_digest != compute_access_digest(*context_.catalog.get_snapshot())) {
          access_.announce_change(change_time);
        }
        FIDELIS_TRY(access_.replicate_events(change_time));
        return response;
      });
}

UserService::UserService(const CoordinatorContext& context, AccessService& access,
                         IssuerConfig issuer, std::filesystem::path etcd_ca_file)
    : context_(context),
      access_(access),
      issuer_(std::move(issuer)),
      etcd_ca_file_(std::move(etcd_ca_file)) {
  add_write_method(Access::kAdminOrServer, &UserService::add_user);
  add_write_method(Access::kAnyRole, &UserService::renew_user);
  add_write_method(Access::kAdminOrServer, &UserService::update_user);
  add_write_method(Access::kAdminOrServer, &UserService::revoke_keys);
  add_method(context, Access::kAdminOrServer, Audit::kRecorded, *this, &UserService::list_users);
}

Result<UserService::Certificate> UserService::add_user(const CatalogSnapshot& snapshot,
                                                       const proto::AddUserRequest& request,
                                                       const PeerIdentity&) {
  FIDELIS_TRY(check_new_user(request));
  const AccessPolicy policy = make_policy(snapshot);
  Transaction transaction;
  if (const auto former = read_user(snapshot, request.name())) {
    const proto::ListedKey former_key = describe_user_key(*former);
    if (!policy.is_revoked(former_key.fingerprint())) {
      // The command is run again with its key after a timeout.
      if (former->public_key() == request.public_key() && former->role() == request.role() &&
          former->end_unix_seconds() == request.end_unix_seconds()) {
        return make_response(*former);
      }
      return make_error(ErrorCode::kAlreadyExists,
                        "user \"{}\" exists with role={}; revoke the user first", former->name(),
                        former->role());
    }
    add_revocation(snapshot, former_key, transaction);
  }
  proto::UserRecord user;
  user.set_name(request.name());
  user.set_role(request.role());
  user.set_public_key(request.public_key());
  user.set_validity_days(request.validity_days());
  user.set_end_unix_seconds(request.end_unix_seconds());
  FIDELIS_TRY(sign_certificate(policy, user));
  if (policy.is_revoked(user.key_fingerprint())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the key is revoked, so user \"{}\" needs a new key; use an empty output "
                      "directory",
                      request.name());
  }
  // A revocation applies to a key, so two holders must not share one.
  const proto::AccessState& state = policy.get_state();
  for (const proto::AccessList* list : {&state.catalog_list(), &state.setup_list()}) {
    const auto listed =
        std::ranges::find(list->keys(), user.key_fingerprint(), &proto::ListedKey::fingerprint);
    if (listed == list->keys().end()) continue;
    return make_error(ErrorCode::kAlreadyExists,
                      "the key belongs to \"{}\", so user \"{}\" needs a new key; use an empty "
                      "output directory",
                      listed->name(), request.name());
  }
  return save_certificate(snapshot, user, std::move(transaction));
}

Result<UserService::Certificate> UserService::renew_user(const CatalogSnapshot& snapshot,
                                                         const proto::RenewUserRequest&,
                                                         const PeerIdentity& caller) {
  const AccessPolicy policy = make_policy(snapshot);
  auto user = read_user(snapshot, caller.name);
  if (!user || describe_user_key(*user).fingerprint() != caller.key_fingerprint ||
      !policy.find_access_end(caller, std::time(nullptr))) {
    return make_error(ErrorCode::kPermissionDenied,
                      "serial_number={} is not that of an active user; `fidelis cluster renew` "
                      "renews the certificates that set-up made",
                      caller.serial_number);
  }
  const auto roots = FIDELIS_TRY(read_roots());
  const CertificatePointer& root = roots.front();
  // `user list` must show the root that the user's ca.crt gets.
  const bool is_due = is_renewal_due(*user) || has_later_root(*user, roots);
  proto::UserRecord renewed = *user;
  FIDELIS_TRY(sign_certificate(policy, renewed));
  const bool changes_root = is_signed_under(renewed.certificate(), {&root, 1}) &&
                            !is_signed_under(user->certificate(), {&root, 1});
  return is_due || changes_root ? save_certificate(snapshot, renewed, {}) : make_response(*user);
}

Result<proto::Empty> UserService::update_user(const CatalogSnapshot& snapshot,
                                              const proto::UpdateUserRequest& request,
                                              const PeerIdentity& caller) {
  FIDELIS_TRY(check_end_time(request.end_unix_seconds()));
  proto::UserRecord user = FIDELIS_TRY(read_user(snapshot, request.name()));
  const std::string fingerprint = describe_user_key(user).fingerprint();
  if (fingerprint == caller.key_fingerprint) {
    return make_error(ErrorCode::kInvalidArgument,
                      "user \"{}\" cannot change their own end date; ask another admin",
                      caller.name);
  }
  const AccessPolicy policy = make_policy(snapshot);
  if (request.end_unix_seconds() != 0)
    FIDELIS_TRY(check_unique_user_name(request.name(), policy.get_state()));
  if (policy.is_revoked(fingerprint)) {
    return make_error(ErrorCode::kInvalidArgument, "user \"{}\" is revoked; add the name again",
                      user.name());
  }
  if (user.end_unix_seconds() == request.end_unix_seconds()) return proto::Empty();
  user.set_end_unix_seconds(request.end_unix_seconds());
  FIDELIS_TRY(context_.event_log.append_event(
      snapshot, Transaction()
                    .put_value(make_user_key(user.name()), user.SerializeAsString())
                    .set_response()));
  return proto::Empty();
}

Result<proto::Empty> UserService::revoke_keys(const CatalogSnapshot& snapshot,
                                              const proto::RevokeUserRequest& request,
                                              const PeerIdentity& caller) {
  proto::AccessState state = make_policy(snapshot).get_state();
  if (request.has_machine()) {
    // etcd needs every serial number, and only another server may have seen one.
    state.mutable_former_setup_list()->MergeFrom(
        fetch_access_reports(context_.session.get_rpc_client(), access_.list_server_addresses(),
                             request.machine())
            .machine_keys);
  }
  const proto::AccessList targets = FIDELIS_TRY(
      find_revocation_targets(request, snapshot, state, {issuer_.files.ca_file, etcd_ca_file_}));
  Transaction transaction;
  for (const proto::ListedKey& key : targets.keys()) {
    if (key.fingerprint() == caller.key_fingerprint) {
      return make_error(ErrorCode::kInvalidArgument,
                        "user \"{}\" cannot revoke the certificate in use; ask another admin",
                        caller.name);
    }
    add_revocation(snapshot, key, transaction);
  }
  if (!transaction.puts.empty()) {
    FIDELIS_TRY(context_.event_log.append_event(snapshot, transaction.set_response()));
  }
  return proto::Empty();
}

Result<proto::ListUsersResponse> UserService::list_users(const proto::ListUsersRequest& request) {
  const SnapshotPointer snapshot = FIDELIS_TRY(context_.catalog.synchronize_snapshot());
  const AccessPolicy policy = make_policy(*snapshot);
  const CertificatePointer root = FIDELIS_TRY(read_roots()).front();
  proto::ListUsersResponse response;
  const auto add_entry = [&](const proto::ListedKey& key, bool has_former_root) {
    proto::ListUsersResponse::Entry& entry = *response.add_entries();
    *entry.mutable_key() = key;
    entry.mutable_key()->set_is_revoked(policy.is_revoked(key.fingerprint()));
    entry.set_has_former_root(has_former_root);
  };
  for (const proto::UserRecord& user : read_users(*snapshot)) {
    add_entry(describe_user_key(user), !is_signed_under(user.certificate(), {&root, 1}));
  }
  if (request.includes_setup_keys()) {
    for (const proto::ListedKey& key : policy.get_state().setup_list().keys())
      add_entry(key, false);
  }
  return response;
}

AccessPolicy UserService::make_policy(const CatalogSnapshot& snapshot) const {
  proto::AccessState state = access_.get_policy()->get_state();
  *state.mutable_catalog_list() = build_access_list(snapshot);
  return AccessPolicy(std::move(state));
}

Result<std::vector<CertificatePointer>> UserService::read_roots() const {
  const auto roots = read_certificates(issuer_.files.ca_file);
  if (!roots) return Error{ErrorCode::kUnavailable, roots.get_error().message};
  if (summarize_certificate(*roots->front()).key_fingerprint ==
      context_.server.list_root_fingerprints().front())
    return *roots;
  return make_error(ErrorCode::kUnavailable, "the first root of {} is not in use",
                    issuer_.files.ca_file.string());
}

Result<std::monostate> UserService::refresh_unused_roots() {
  const std::vector<std::string> roots = context_.server.list_root_fingerprints();
  std::set<std::string> unused_roots(roots.begin() + 1, roots.end());
  bool is_machine_absent = false;
  if (!unused_roots.empty()) {
    const AccessReports reports =
        fetch_access_reports(context_.session.get_rpc_client(), access_.list_server_addresses());
    for (const std::string& root : reports.root_fingerprints) unused_roots.erase(root);
    is_machine_absent = has_absent_machine(*context_.catalog.get_snapshot(), reports);
  }
  const MutexLock lock(mutex_);
  unused_roots_ = std::move(unused_roots);
  has_absent_machine_ = is_machine_absent;
  return std::monostate();
}

Status UserService::sign_certificate(const AccessPolicy& policy, proto::UserRecord& user) const {
  const int64_t offset_seconds = std::time(nullptr) - access_.get_voter_unix_seconds();
  if (std::abs(offset_seconds) > kMaxClockOffsetSeconds) {
    return make_error(ErrorCode::kUnavailable,
                      "the clock of machine={} differs from the voters' by offset_seconds={}",
                      context_.config.machine, offset_seconds);
  }
  // Another coordinator has another issuer.
  const auto authority = issuer_cache_.load_authority();
  if (!authority || policy.is_revoked(authority->get_summary().key_fingerprint)) {
    return make_error(ErrorCode::kUnavailable, "the issuer of user certificates is unusable: {}",
                      authority ? "its key is revoked" : authority.get_error().message);
  }
  for (const CertificatePointer& root : FIDELIS_TRY(read_roots())) {
    // A root of release 0.1.0 allows no issuer below it.
    const std::string fingerprint = summarize_certificate(*root).key_fingerprint;
    if (X509_get_pathlen(root.get()) != 0 ||
        fingerprint == authority->get_summary().key_fingerprint)
      continue;
    if (const MutexLock lock(mutex_); unused_roots_.contains(fingerprint)) continue;
    return Error{ErrorCode::kFailedPrecondition,
                 "a running host still has the files of version 0.1.0, and would refuse a new "
                 "certificate; first copy DIR/config/NAME/ to every host"};
  }
  const CertificateSubject subject{.name = user.name(),
                                   .role = parse_role(user.role()).value_or(Role::kReader),
                                   .validity = std::chrono::days(user.validity_days())};
  user.set_certificate(FIDELIS_TRY(authority->sign_public_key(subject, user.public_key())));
  const CertificateSummary summary = FIDELIS_TRY(parse_certificate(user.certificate()));
  user.set_key_fingerprint(summary.key_fingerprint);
  proto::UserCertificate& certificate = *user.add_certificates();
  certificate.set_serial_number(summary.serial_number);
  certificate.set_expiry_unix_seconds(summary.expiry_unix_seconds);
  user.mutable_certificates()->DeleteSubrange(
      0, std::max(user.certificates_size() - kMaxRecordedCertificateCount, 0));
  return {};
}

Result<UserService::Certificate> UserService::make_response(const proto::UserRecord& user) const {
  Certificate response;
  response.set_certificate(user.certificate());
  const auto roots = FIDELIS_TRY(read_roots());
  response.set_root_certificate(format_certificate(*roots.front()));
  if (has_later_root(user, roots)) {
    return make_error(ErrorCode::kUnavailable, "{} lacks the root of user \"{}\"",
                      issuer_.files.ca_file.string(), user.name());
  }
  // During a rotation, the user also needs the roots of the hosts that lack their new files.
  const MutexLock lock(mutex_);
  for (const CertificatePointer& root : std::span(roots).subspan(1)) {
    if (!has_absent_machine_ &&
        unused_roots_.contains(summarize_certificate(*root).key_fingerprint))
      continue;
    *response.mutable_root_certificate() += format_certificate(*root);
  }
  return response;
}

Result<UserService::Certificate> UserService::save_certificate(const CatalogSnapshot& snapshot,
                                                               const proto::UserRecord& user,
                                                               Transaction transaction) {
  Certificate response = FIDELIS_TRY(make_response(user));
  transaction.put_value(make_user_key(user.name()), user.SerializeAsString());
  FIDELIS_TRY(context_.event_log.append_event(
      snapshot, transaction.set_response(response.SerializeAsString())));
  return response;
}

}  // namespace fidelis
