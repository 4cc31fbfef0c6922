#pragma once

#include "operators/task_selection.h"

namespace fidelis {

inline constexpr uint32_t kListedCarrierCount = 4;

/// Returns one varint per selected site, for the one selected field: find_max_block_length() with
/// `reads_block_lengths`, and otherwise has_any_value(). With `call_fields`, it is
/// find_max_reference_length(), or CarrierFields::needs_row() with `finds_carriers`. With
/// `lists_carriers` there are kListedCarrierCount per site: 1 plus the index, among the selected
/// samples, of the first ones for which that holds, and then 0.
/// Errors: kInvalidArgument; kCorruption.
Result<Bytes> run_usage_operator(const proto::UsageOperator& request, const SelectedTile& tile);

}  // namespace fidelis
