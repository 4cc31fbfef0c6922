#pragma once

#include <functional>

#include "base/result.h"
#include "formats/vcf/output_record.h"
#include "matrix/row_block.h"
#include "query/view/view_plan.h"

namespace fidelis {

/// Calls `visit_record` for each output row of `block`, in order. A record is valid during the
/// call; its runs that are not temporary point into the block's cell storage or into
/// `plan`. Thread-safe.
/// Errors: the first of `visit_record`; those of CellMerger::merge_cells(), with the position.
Status visit_block_records(const ViewPlan& plan, const RowBlock& block,
                           const std::function<Status(const OutputRecord&)>& visit_record);

}  // namespace fidelis
