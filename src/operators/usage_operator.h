#pragma once

#include "operators/task_selection.h"

namespace fidelis {

/// Returns one varint per selected site, for the one selected field: find_max_block_length() with
/// `reads_block_lengths`, and otherwise has_any_value(). With `call_fields`, it is
/// find_max_reference_length(), or CarrierFields::needs_row() with `finds_carriers`.
/// Errors: kInvalidArgument; kCorruption.
Result<Bytes> run_usage_operator(const proto::UsageOperator& request, const SelectedTile& tile);

}  // namespace fidelis
