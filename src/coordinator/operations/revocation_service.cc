#include "coordinator/operations/revocation_service.h"

#include <tuple>

#include "base/log.h"
#include "coordinator/add_method.h"
#include "coordinator/operations/grant_keys.h"
#include "coordinator/operations/user_records.h"

namespace fidelis {
namespace {

constexpr Duration kCheckInterval = 1s;

/// Whether a server has been revoked since the grant keys were last replaced.
bool has_exposed_keys(const CatalogSnapshot& snapshot) {
  return snapshot.parse_value<proto::GrantKeys>(kGrantKeysKey).revocation_count() <
         count_revoked_server_certificates(snapshot);
}

}  // namespace

RevocationService::RevocationService(const CoordinatorContext& context, EtcdSupervisor& supervisor,
                                     AccessService& access)
    : context_(context),
      supervisor_(supervisor),
      access_(access),
      // After a failure, this or another coordinator tries again.
      task_(kCheckInterval, [this] { std::ignore = replace_exposed_keys(); }) {
  add_method(context, Access::kAdminOrServer, Audit::kRecorded, *this,
             &RevocationService::confirm_revocations);
}

Status RevocationService::replace_exposed_keys() {
  const SnapshotPointer snapshot = context_.catalog.get_snapshot();
  const bool is_exposed = has_exposed_keys(*snapshot);
  if (!is_exposed && !snapshot->parse_value<proto::GrantKeys>(kGrantKeysKey).is_provisional()) {
    return {};
  }
  const uint32_t revocation_count = count_revoked_server_certificates(*snapshot);
  std::set<std::string> fingerprints;
  for (const auto& key : list_revoked_server_keys(*snapshot))
    fingerprints.insert(key.fingerprint());
  const std::optional<int> silent_count =
      supervisor_.confirm_revocations(revocation_count, fingerprints);
  if (!silent_count || (!is_exposed && *silent_count != 0)) return {};
  FIDELIS_TRY(
      commit_key_replacement(context_.catalog, *snapshot, revocation_count, *silent_count != 0));
  log_info("replaced the grant keys: revocation_count={}", revocation_count);
  return announce_keys();
}

Result<proto::Empty> RevocationService::confirm_revocations(
    const proto::ConfirmRevocationsRequest&) {
  const SnapshotPointer snapshot = FIDELIS_TRY(context_.catalog.synchronize_snapshot());
  if (has_exposed_keys(*snapshot)) {
    return Error{ErrorCode::kUnavailable,
                 "the revocation is saved, but etcd has not closed the revoked connections yet"};
  }
  if (count_revoked_server_certificates(*snapshot) != 0) FIDELIS_TRY(announce_keys());
  return proto::Empty();
}

Status RevocationService::announce_keys() {
  // Until then, a node may fetch the former keys from another voter.
  FIDELIS_TRY(context_.quorum.confirm_revision(
      context_.catalog.get_snapshot()->get_mod_revision(kGrantKeysKey)));
  access_.ensure_announcement();
  return {};
}

}  // namespace fidelis
