#include "coordinator/operations/user_service.h"

#include <algorithm>
#include <regex>

#include "base/text.h"
#include "coordinator/add_method.h"

namespace fidelis {
namespace {

const std::string kUserPrefix = "users/";
/// For certificates that belong to no user: those of servers and of the first administrator.
const std::string kRevocationPrefix = "revocations/";
constexpr uint32_t kMaxValidityDays = 3650;
constexpr int64_t kSecondsPerDay = 86400;
constexpr Duration kAnnouncementTimeout = 2s;

std::vector<proto::UserRecord> read_users(const CatalogSnapshot& snapshot) {
  std::vector<proto::UserRecord> users;
  for (const KeyValue* entry : snapshot.list_values(kUserPrefix)) {
    users.emplace_back().ParseFromString(entry->value);
  }
  return users;
}

bool is_active(const proto::UserRecord& user) {
  return !std::ranges::all_of(user.certificates(), &proto::UserCertificate::is_revoked);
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
  return {};
}

Error make_unknown_user_error(const CatalogSnapshot& snapshot, const std::string& name) {
  std::vector<std::string> names;
  for (const proto::UserRecord& user : read_users(snapshot)) names.push_back(user.name());
  return make_error(ErrorCode::kNotFound, "unknown user \"{}\"{}", name,
                    suggest_near_match(name, names));
}

/// Adds the writes of `request` that `snapshot` lacks, and returns the serial numbers it covers.
Result<std::vector<std::string>> plan_revocation(const CatalogSnapshot& snapshot,
                                                 const proto::RevokeUserRequest& request,
                                                 Transaction& transaction) {
  if (request.name().empty()) {
    static const std::regex kSerialPattern("([0-9A-F]{2}){1,20}");
    const std::string& serial_number = request.serial_number();
    if (serial_number.size() > 40 || !std::regex_match(serial_number, kSerialPattern)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "serial_number=\"{}\" must be as `openssl x509 -serial` prints it",
                        serial_number);
    }
    const std::string key = kRevocationPrefix + serial_number;
    if (snapshot.find_value(key) == nullptr) transaction.put_value(key, serial_number);
    return std::vector{serial_number};
  }
  auto user = snapshot.parse_value<proto::UserRecord>(kUserPrefix + request.name());
  if (user.name().empty()) return make_unknown_user_error(snapshot, request.name());
  const bool was_active = is_active(user);
  std::vector<std::string> serial_numbers;
  for (proto::UserCertificate& certificate : *user.mutable_certificates()) {
    certificate.set_is_revoked(true);
    serial_numbers.push_back(certificate.serial_number());
  }
  if (was_active) transaction.put_value(kUserPrefix + user.name(), user.SerializeAsString());
  return serial_numbers;
}

}  // namespace

UserService::UserService(const CoordinatorContext& context, CertificateAuthority authority)
    : context_(context), authority_(std::move(authority)) {
  add_method(context, Access::kAdminOrServer, Audit::kRecorded, *this, &UserService::add_user);
  add_method(context, Access::kAdminOrServer, Audit::kOmitted, *this, &UserService::list_users);
  context.server.add_method<proto::RenewUserRequest>(
      Access::kAnyRole, context.pool, [this](const auto& request, ServerCall& call) {
        context_.audit_request(call.get_peer(), request);
        return renew_user(call.get_peer());
      });
  context.server.add_method<proto::RevokeUserRequest>(
      Access::kAdminOrServer, context.pool, [this](const auto& request, ServerCall& call) {
        context_.audit_request(call.get_peer(), request);
        return revoke_user(request, call.get_peer());
      });
}

Result<proto::IssueCertificateResponse> UserService::add_user(
    const proto::AddUserRequest& request) {
  FIDELIS_TRY(check_new_user(request));
  const auto save_user = [&](const CatalogSnapshot& snapshot) -> Result<proto::UserRecord> {
    auto user = snapshot.parse_value<proto::UserRecord>(kUserPrefix + request.name());
    const bool has_same_key = user.public_key() == request.public_key();
    if (is_active(user)) {
      if (has_same_key && user.role() == request.role()) return user;
      return make_error(ErrorCode::kAlreadyExists,
                        "user \"{}\" exists with role={}; revoke the user first", user.name(),
                        user.role());
    }
    if (has_same_key) {
      return make_error(ErrorCode::kInvalidArgument,
                        "user \"{}\" needs a new key; use an empty output directory",
                        request.name());
    }
    user.set_name(request.name());
    user.set_role(request.role());
    user.set_public_key(request.public_key());
    user.set_validity_days(request.validity_days());
    FIDELIS_TRY(issue_certificate(snapshot, user));
    return user;
  };
  return acknowledge_certificate(FIDELIS_TRY(retry_transaction(context_.catalog, save_user)));
}

Result<proto::IssueCertificateResponse> UserService::renew_user(const PeerIdentity& caller) {
  const auto save_user = [&](const CatalogSnapshot& snapshot) -> Result<proto::UserRecord> {
    auto user = snapshot.parse_value<proto::UserRecord>(kUserPrefix + caller.name);
    const auto& certificates = user.certificates();
    const auto current = std::ranges::find(certificates, caller.serial_number,
                                           &proto::UserCertificate::serial_number);
    if (current == certificates.end() || current->is_revoked()) {
      return make_error(ErrorCode::kPermissionDenied,
                        "serial_number={} is not that of an active user; `fidelis cluster renew` "
                        "renews the certificates that set-up made",
                        caller.serial_number);
    }
    // A caller with an earlier certificate is repeating a request whose answer was lost.
    const int64_t issue_time =
        certificates.rbegin()->expiry_unix_seconds() - user.validity_days() * kSecondsPerDay;
    const bool is_latest = std::next(current) == certificates.end();
    if (is_latest || std::time(nullptr) > issue_time + kSecondsPerDay) {
      FIDELIS_TRY(issue_certificate(snapshot, user));
    }
    return user;
  };
  return acknowledge_certificate(FIDELIS_TRY(retry_transaction(context_.catalog, save_user)));
}

Result<proto::Empty> UserService::revoke_user(const proto::RevokeUserRequest& request,
                                              const PeerIdentity& caller) {
  const auto save_revocation =
      [&](const CatalogSnapshot& snapshot) -> Result<std::vector<std::string>> {
    Transaction transaction;
    auto serial_numbers = FIDELIS_TRY(plan_revocation(snapshot, request, transaction));
    if (std::ranges::count(serial_numbers, caller.serial_number) != 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "user \"{}\" cannot revoke the certificate in use; ask another admin",
                        caller.name);
    }
    if (!transaction.puts.empty())
      FIDELIS_TRY(context_.event_log.append_event(snapshot, transaction.set_response()));
    return serial_numbers;
  };
  announce_revocations(FIDELIS_TRY(retry_transaction(context_.catalog, save_revocation)));
  FIDELIS_TRY(context_.event_log.replicate_events());
  return proto::Empty();
}

Result<proto::ListUsersResponse> UserService::list_users(const proto::ListUsersRequest&) {
  const SnapshotPointer snapshot = FIDELIS_TRY(context_.catalog.synchronize_snapshot());
  proto::ListUsersResponse response;
  for (proto::UserRecord& user : read_users(*snapshot)) {
    for (proto::UserCertificate& certificate : *user.mutable_certificates()) {
      if (snapshot->find_value(kRevocationPrefix + certificate.serial_number()) != nullptr) {
        certificate.set_is_revoked(true);
      }
    }
    *response.add_users() = std::move(user);
  }
  return response;
}

Status UserService::issue_certificate(const CatalogSnapshot& snapshot, proto::UserRecord& user) {
  const CertificateSubject subject{.name = user.name(),
                                   .role = parse_role(user.role()).value_or(Role::kReader),
                                   .validity = std::chrono::days(user.validity_days())};
  user.set_certificate(FIDELIS_TRY(authority_.sign_public_key(subject, user.public_key())));
  const CertificateSummary summary = FIDELIS_TRY(parse_certificate(user.certificate()));
  proto::UserCertificate& certificate = *user.add_certificates();
  certificate.set_serial_number(summary.identity.serial_number);
  certificate.set_expiry_unix_seconds(summary.expiry_unix_seconds);
  proto::IssueCertificateResponse response;
  response.set_certificate(user.certificate());
  FIDELIS_TRY(context_.event_log.append_event(
      snapshot, Transaction()
                    .put_value(kUserPrefix + user.name(), user.SerializeAsString())
                    .set_response(response.SerializeAsString())));
  return {};
}

/// A certificate that the catalog could forget could not be revoked by name.
Result<proto::IssueCertificateResponse> UserService::acknowledge_certificate(
    const proto::UserRecord& user) {
  FIDELIS_TRY(context_.event_log.replicate_events());
  proto::IssueCertificateResponse response;
  response.set_certificate(user.certificate());
  return response;
}

void UserService::announce_revocations(const std::vector<std::string>& serial_numbers) {
  proto::AddRevocationsRequest request;
  request.mutable_serial_numbers()->Assign(serial_numbers.begin(), serial_numbers.end());
  std::vector<std::string> addresses = context_.session.get_coordinator_addresses();
  for (const auto& node : context_.registry.list_live_nodes()) addresses.push_back(node.address());
  std::vector<std::future<Result<Reply<proto::Empty>>>> calls;
  calls.reserve(addresses.size());
  for (const std::string& address : addresses) {
    calls.push_back(context_.session.get_rpc_client().submit_call<proto::Empty>(
        address, request, {.timeout = kAnnouncementTimeout}));
  }
  for (const auto& call : calls) call.wait();
}

std::vector<std::string> collect_revoked_serial_numbers(const CatalogSnapshot& snapshot) {
  std::vector<std::string> serial_numbers;
  for (const KeyValue* entry : snapshot.list_values(kRevocationPrefix)) {
    serial_numbers.push_back(entry->value);
  }
  for (const proto::UserRecord& user : read_users(snapshot)) {
    for (const proto::UserCertificate& certificate : user.certificates()) {
      if (certificate.is_revoked()) serial_numbers.push_back(certificate.serial_number());
    }
  }
  return serial_numbers;
}

}  // namespace fidelis
