#include "coordinator/operations/user_records.h"

#include <algorithm>
#include <set>

#include "base/text.h"
#include "catalog/catalog_keys.h"
#include "coordinator/operations/grant_keys.h"
#include "maintenance/status_report.h"
#include "rpc/certificate.h"
#include "rpc/listed_keys.h"

namespace fidelis {
namespace {

/// Format 1 put a serial number directly under kRevocationPrefix.
const std::string kRevokedKeyPrefix = "revocations/keys/";

}  // namespace

std::string make_user_key(const std::string& name) { return kUserPrefix + name; }

std::vector<proto::UserRecord> read_users(const CatalogSnapshot& snapshot) {
  std::vector<proto::UserRecord> users;
  for (const KeyValue* entry : snapshot.list_values(kUserPrefix)) {
    users.emplace_back().ParseFromString(entry->value);
  }
  return users;
}

Result<proto::UserRecord> read_user(const CatalogSnapshot& snapshot, const std::string& name) {
  auto user = snapshot.parse_value<proto::UserRecord>(make_user_key(name));
  if (!user.name().empty()) return user;
  std::vector<std::string> names;
  for (const proto::UserRecord& other : read_users(snapshot)) names.push_back(other.name());
  return make_error(ErrorCode::kNotFound, "unknown user \"{}\"{}", name,
                    suggest_near_match(name, names));
}

proto::ListedKey describe_user_key(const proto::UserRecord& user) {
  proto::ListedKey key;
  key.set_fingerprint(user.key_fingerprint());
  if (key.fingerprint().empty()) {
    const auto summary = parse_certificate(user.certificate());
    if (summary) key.set_fingerprint(summary->key_fingerprint);
  }
  key.set_name(user.name());
  key.set_role(user.role());
  key.set_end_unix_seconds(user.end_unix_seconds());
  key.set_is_revoked(std::ranges::all_of(user.certificates(), &proto::UserCertificate::is_revoked));
  for (const proto::UserCertificate& certificate : user.certificates()) {
    // The revoked certificates of an active user are those of a former key.
    if (certificate.is_revoked() && !key.is_revoked()) continue;
    key.add_serial_numbers(certificate.serial_number());
    key.set_expiry_unix_seconds(
        std::max(key.expiry_unix_seconds(), certificate.expiry_unix_seconds()));
  }
  return key;
}

proto::AccessList build_access_list(const CatalogSnapshot& snapshot) {
  proto::AccessList list;
  for (const proto::UserRecord& user : read_users(snapshot)) {
    proto::ListedKey& key = *list.add_keys() = describe_user_key(user);
    // A certificate that the catalog does not know must not extend the access.
    if (key.end_unix_seconds() == 0 || key.expiry_unix_seconds() < key.end_unix_seconds()) {
      key.set_end_unix_seconds(key.expiry_unix_seconds());
    }
    for (const proto::UserCertificate& certificate : user.certificates()) {
      if (certificate.is_revoked()) list.add_revoked_serial_numbers(certificate.serial_number());
    }
  }
  for (const KeyValue* entry : snapshot.list_values(kRevocationPrefix)) {
    if (entry->key.starts_with(kRevokedKeyPrefix)) {
      list.add_keys()->ParseFromString(entry->value);
    } else {
      list.add_revoked_serial_numbers(entry->value);
    }
  }
  return list;
}

std::vector<proto::ListedKey> list_revoked_server_keys(const CatalogSnapshot& snapshot) {
  std::vector<proto::ListedKey> keys;
  for (const KeyValue* entry : snapshot.list_values(kRevokedKeyPrefix)) {
    auto key = snapshot.parse_value<proto::ListedKey>(entry->key);
    if (parse_role(key.role()) == Role::kServer) keys.push_back(std::move(key));
  }
  return keys;
}

uint32_t count_revoked_server_certificates(const CatalogSnapshot& snapshot) {
  std::set<std::string> serial_numbers;
  for (const proto::ListedKey& key : list_revoked_server_keys(snapshot)) {
    serial_numbers.insert(key.serial_numbers().begin(), key.serial_numbers().end());
  }
  return serial_numbers.size();
}

Digest compute_access_digest(const CatalogSnapshot& snapshot) {
  DigestBuilder builder;
  for (const std::string& prefix : {kUserPrefix, kRevocationPrefix, kGrantKeysKey}) {
    for (const KeyValue* entry : snapshot.list_values(prefix)) {
      builder.add_bytes(view_as_bytes(entry->key));
      builder.add_bytes(view_as_bytes(entry->value));
    }
  }
  const int64_t withdrawal_revision = find_withdrawal_revision(snapshot);
  builder.add_bytes(view_as_bytes(std::to_string(withdrawal_revision)));
  return builder.get_digest();
}

void add_revocation(const CatalogSnapshot& snapshot, proto::ListedKey key,
                    Transaction& transaction) {
  const std::string catalog_key = kRevokedKeyPrefix + key.fingerprint();
  key.set_is_revoked(true);
  const auto former = snapshot.parse_value<proto::ListedKey>(catalog_key);
  proto::ListedKey merged = former;
  merge_key(key, merged);
  if (!former.is_revoked() || merged.revokes_machine() != former.revokes_machine() ||
      merged.host() != former.host() ||
      merged.serial_numbers_size() != former.serial_numbers_size()) {
    transaction.put_value(catalog_key, merged.SerializeAsString());
  }
}

}  // namespace fidelis
