#pragma once

#include <functional>

#include "base/result.h"
#include "codec/column_joiner.h"
#include "formats/vcf/output_record.h"
#include "matrix/row_block.h"
#include "query/rows/column_batch.h"

namespace fidelis {

/// Calls `visit_record` for each output row of `block`, in order. A record is valid during the
/// call; its runs that are not temporary point into the block's cell storage or into
/// `plan`. Thread-safe.
/// Errors: the first of `visit_record`; those of CellMerger::merge_cells(), with the position.
Status visit_block_records(const ViewPlan& plan, const RowBlock& block,
                           const std::function<Status(const OutputRecord&)>& visit_record);

/// The same for the rows of `batch`, with the rows of `info` as their INFO.
Status visit_column_records(const ViewPlan& plan, const ColumnBatch& batch, ColumnJoiner& info,
                            const std::function<Status(const OutputRecord&)>& visit_record);

}  // namespace fidelis
