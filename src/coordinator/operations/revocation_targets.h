#pragma once

#include <filesystem>
#include <vector>

#include "catalog/catalog_snapshot.h"
#include "proto/user.pb.h"

namespace fidelis {

/// Errors: kInvalidArgument if a valid key of set-up has `name`. Ending the access of the added
/// user of that name would leave that key valid.
Status check_unique_user_name(std::string_view name, const proto::AccessState& state);

/// Returns the keys that `request` names, as revoked and with all of their serial numbers in
/// `state`. A certificate must be signed under one of `ca_files`. Errors: kNotFound,
/// kInvalidArgument.
Result<proto::AccessList> find_revocation_targets(
    const proto::RevokeUserRequest& request, const CatalogSnapshot& snapshot,
    const proto::AccessState& state, const std::vector<std::filesystem::path>& ca_files);

}  // namespace fidelis
