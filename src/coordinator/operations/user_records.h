#pragma once

#include <string>
#include <vector>

#include "base/digest.h"
#include "catalog/catalog_snapshot.h"
#include "proto/user.pb.h"

namespace fidelis {

std::string make_user_key(const std::string& name);

std::vector<proto::UserRecord> read_users(const CatalogSnapshot& snapshot);
/// Errors: kNotFound, with a suggestion.
Result<proto::UserRecord> read_user(const CatalogSnapshot& snapshot, const std::string& name);

/// Describes the present key of `user`.
proto::ListedKey describe_user_key(const proto::UserRecord& user);

/// Returns the users' keys and all revocations.
proto::AccessList build_access_list(const CatalogSnapshot& snapshot);
/// Identifies the result of build_access_list(), and is much cheaper.
Digest compute_access_digest(const CatalogSnapshot& snapshot);

/// Adds the revocation of `key` to `transaction` unless `snapshot` has it.
void add_revocation(const CatalogSnapshot& snapshot, proto::ListedKey key,
                    Transaction& transaction);

std::vector<proto::ListedKey> list_revoked_server_keys(const CatalogSnapshot& snapshot);
uint32_t count_revoked_server_certificates(const CatalogSnapshot& snapshot);

}  // namespace fidelis
