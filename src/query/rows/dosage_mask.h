#pragma once

#include "query/rows/derived_cells.h"

namespace fidelis {

/// Makes DS missing in `fields`, which are those of the sources of `row`, wherever the call is
/// masked. A reader would otherwise restore the call from it. Errors: those of check_mask_fields().
Status mask_dosages(const ViewPlan& plan, const RowBlock& block, const MatrixRow& row,
                    std::span<BatchField> fields, ScratchArena& arena);

}  // namespace fidelis
