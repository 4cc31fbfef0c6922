#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "executor/scan_request.h"
#include "executor/session.h"

namespace fidelis {

/// Restricts `request` to the shard that `text` gives as "I/N". Returns
/// list_other_shard_ranges().
/// Errors: kInvalidArgument for other text, or without a freeze; kNotFound for an unknown freeze.
Result<RegionSet> select_shard(Session& session, std::string_view text, ScanRequest& request);

/// Makes the digest of the request's shard, if it has one, depend on an option's value. An
/// output takes the digest from MatrixPlan::shard, which has all of them.
void add_shard_option(std::string_view name, std::string_view value, ScanRequest& request);

/// The same for a list, unless it is empty.
void add_shard_list(std::string_view name, std::span<const std::string> values,
                    ScanRequest& request);

/// Returns the "##" lines that identify a shard in the header of any output, or "".
std::string format_shard_header(const std::optional<Shard>& shard);

}  // namespace fidelis
