#include "coordinator/operations/revocation_targets.h"

#include <algorithm>
#include <map>

#include "coordinator/operations/user_records.h"
#include "rpc/listed_keys.h"

namespace fidelis {
namespace {

Result<proto::ListedKey> describe_certified_key(
    const std::string& certificate, const std::vector<std::filesystem::path>& ca_files) {
  const CertificateSummary summary = FIDELIS_TRY(parse_certificate(certificate));
  for (const std::filesystem::path& ca_file : ca_files) {
    const auto roots = FIDELIS_TRY(read_certificates(ca_file));
    if (!summary.role_name.empty() && is_signed_under(certificate, roots)) {
      return make_listed_key(summary);
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the certificate of \"{}\" belongs to no user or host of this cluster",
                    summary.name);
}

bool is_target(const proto::RevokeUserRequest& request, const proto::ListedKey& key) {
  if (!request.has_machine()) {
    return std::ranges::count(key.serial_numbers(), request.serial_number()) != 0;
  }
  return key.name() == request.machine() &&
         parse_role(key.role()).value_or(Role::kServer) == Role::kServer;
}

std::map<std::string, proto::ListedKey> merge_keys_by_fingerprint(const proto::AccessState& state) {
  std::map<std::string, proto::ListedKey> keys;
  for (const auto* list :
       {&state.catalog_list(), &state.former_setup_list(), &state.setup_list()}) {
    for (const proto::ListedKey& key : list->keys()) merge_key(key, keys[key.fingerprint()]);
  }
  return keys;
}

}  // namespace

Status check_unique_user_name(std::string_view name, const proto::AccessState& state) {
  const auto keys = merge_keys_by_fingerprint(state);
  for (const proto::ListedKey& listed : state.setup_list().keys()) {
    if (listed.name() != name || keys.at(listed.fingerprint()).is_revoked()) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "a key of set-up has the name \"{}\", so nothing was changed; to end a key's "
                      "access, run `fidelis user revoke` with the --serial-number that `fidelis "
                      "user list --all` shows, or with --machine for a host",
                      name);
  }
  return {};
}

Result<proto::AccessList> find_revocation_targets(
    const proto::RevokeUserRequest& request, const CatalogSnapshot& snapshot,
    const proto::AccessState& state, const std::vector<std::filesystem::path>& ca_files) {
  auto keys = merge_keys_by_fingerprint(state);
  proto::AccessList targets;
  if (request.has_name()) {
    FIDELIS_TRY(check_unique_user_name(request.name(), state));
    *targets.add_keys() = describe_user_key(FIDELIS_TRY(read_user(snapshot, request.name())));
  } else if (request.has_certificate()) {
    const auto key = FIDELIS_TRY(describe_certified_key(request.certificate(), ca_files));
    merge_key(key, *targets.add_keys() = keys[key.fingerprint()]);
  } else {
    for (const auto& [fingerprint, key] : keys) {
      if (is_target(request, key)) *targets.add_keys() = key;
    }
  }
  for (proto::ListedKey& key : *targets.mutable_keys()) {
    key.set_is_revoked(true);
    if (request.has_machine()) key.set_revokes_machine(true);
  }
  if (!targets.keys().empty()) return targets;
  return make_error(ErrorCode::kNotFound,
                    "no listed key has {}=\"{}\"; see `fidelis user list --all`, or pass the "
                    "certificate's file with --certificate",
                    request.has_machine() ? "machine" : "serial_number",
                    request.has_machine() ? request.machine() : request.serial_number());
}

}  // namespace fidelis
