#pragma once

#include "operators/task_selection.h"

namespace fidelis {

/// Returns a zstd frame of proto::TileCounts. The selected fields are those of the operator.
Result<Bytes> run_counts_operator(const proto::CountsOperator& request, const SelectedTile& tile);

/// Errors: kCorruption.
Result<proto::TileCounts> parse_counts_result(ByteSpan result);

}  // namespace fidelis
