#pragma once

#include <string>

#include "catalog/catalog.h"
#include "proto/access.pb.h"

/// The keys that sign grants. Nodes learn each one a rotation before it signs, and accept it until
/// a rotation after, so a grant lasts one to two intervals and no two clocks are compared.
namespace fidelis {

inline const std::string kGrantKeysKey = "grant_keys";

/// A catalog that was full before it got keys cannot store any. Until it can, its key is derived
/// from the disk IDs, which are random, and which only servers can read.
proto::GrantKeys read_grant_keys(const CatalogSnapshot& snapshot);

/// Errors: kUnavailable while the catalog has neither keys nor enough nodes.
Result<std::string> read_signing_key(const CatalogSnapshot& snapshot);

/// Drops the oldest key and adds one, or creates all three.
proto::GrantKeys rotate_grant_keys(proto::GrantKeys keys);

/// Rotates the keys of `snapshot`. Errors: kConflict when another coordinator has done so; those of
/// Catalog::commit_transaction().
Status commit_key_rotation(Catalog& catalog, const CatalogSnapshot& snapshot);

/// Replaces all keys at once, which ends every grant. Errors: those of commit_key_rotation().
Status commit_key_replacement(Catalog& catalog, const CatalogSnapshot& snapshot,
                              uint32_t revocation_count, bool is_provisional);

}  // namespace fidelis
