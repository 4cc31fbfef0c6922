#include "coordinator/operations/grant_keys.h"

#include "rpc/grant_signature.h"

namespace fidelis {
namespace {

constexpr int kKeyCount = 3;

}  // namespace

Result<std::string> read_signing_key(const CatalogSnapshot& snapshot) {
  const auto keys = snapshot.parse_value<proto::GrantKeys>(kGrantKeysKey);
  if (keys.keys_size() == kKeyCount) return keys.keys(1);
  return Error{ErrorCode::kUnavailable, "the catalog has no grant keys yet"};
}

proto::GrantKeys rotate_grant_keys(proto::GrantKeys keys) {
  if (!keys.keys().empty()) keys.mutable_keys()->DeleteSubrange(0, 1);
  while (keys.keys_size() < kKeyCount) keys.add_keys(generate_grant_key());
  return keys;
}

Status commit_key_rotation(Catalog& catalog, const CatalogSnapshot& snapshot) {
  const proto::GrantKeys keys =
      rotate_grant_keys(snapshot.parse_value<proto::GrantKeys>(kGrantKeysKey));
  FIDELIS_TRY(catalog.commit_transaction(
      Transaction()
          .require_revision(kGrantKeysKey, snapshot.get_mod_revision(kGrantKeysKey))
          .put_value(kGrantKeysKey, keys.SerializeAsString())));
  return {};
}

}  // namespace fidelis
