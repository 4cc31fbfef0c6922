#include "coordinator/operations/grant_keys.h"

#include "catalog/catalog_keys.h"
#include "rpc/grant_signature.h"

namespace fidelis {
namespace {

constexpr int kKeyCount = 3;
/// A disk ID has 62 random bits.
constexpr size_t kMinDiskCount = 4;

Status commit_keys(Catalog& catalog, const CatalogSnapshot& snapshot,
                   const proto::GrantKeys& keys) {
  FIDELIS_TRY(catalog.commit_transaction(
      Transaction()
          .require_revision(kGrantKeysKey, snapshot.get_mod_revision(kGrantKeysKey))
          .put_value(kGrantKeysKey, keys.SerializeAsString())));
  return {};
}

}  // namespace

proto::GrantKeys read_grant_keys(const CatalogSnapshot& snapshot) {
  auto keys = snapshot.parse_value<proto::GrantKeys>(kGrantKeysKey);
  if (!keys.keys().empty() || snapshot.get_nodes().size() < kMinDiskCount) return keys;
  // Unless release 0.1.0 wrote its last event, a catalog is about to get its keys.
  const auto event =
      snapshot.parse_value<proto::CatalogEvent>(make_event_key(snapshot.get_last_sequence()));
  if (event.sequence() == 0 || !event.previous_digest().empty()) return keys;
  std::string secret = kGrantKeysKey;
  for (const auto& [node_id, node] : snapshot.get_nodes()) {
    secret += fmt::format("{:016x}", node.record.disk_id());
  }
  const std::string key = derive_grant_key(secret);
  while (keys.keys_size() < kKeyCount) keys.add_keys(key);
  return keys;
}

Result<std::string> read_signing_key(const CatalogSnapshot& snapshot) {
  const proto::GrantKeys keys = read_grant_keys(snapshot);
  if (keys.keys_size() == kKeyCount) return keys.keys(1);
  return Error{ErrorCode::kUnavailable, "the catalog has no grant keys yet"};
}

proto::GrantKeys rotate_grant_keys(proto::GrantKeys keys) {
  if (!keys.keys().empty()) keys.mutable_keys()->DeleteSubrange(0, 1);
  while (keys.keys_size() < kKeyCount) keys.add_keys(generate_grant_key());
  return keys;
}

Status commit_key_rotation(Catalog& catalog, const CatalogSnapshot& snapshot) {
  return commit_keys(catalog, snapshot,
                     rotate_grant_keys(snapshot.parse_value<proto::GrantKeys>(kGrantKeysKey)));
}

Status commit_key_replacement(Catalog& catalog, const CatalogSnapshot& snapshot,
                              uint32_t revocation_count, bool is_provisional) {
  proto::GrantKeys keys = rotate_grant_keys({});
  keys.set_revocation_count(revocation_count);
  keys.set_is_provisional(is_provisional);
  return commit_keys(catalog, snapshot, keys);
}

}  // namespace fidelis
