#pragma once

#include <functional>

#include "matrix/matrix_plan.h"
#include "matrix/matrix_row.h"
#include "matrix/scratch_arena.h"

namespace fidelis {

/// Calls `visit_row` for each row of `block` in the plan's form, in position order. Records that
/// fail the filters are in no row. Errors: the first of `visit_row`.
Status visit_matrix_rows(const MatrixPlan& plan, const RowBlock& block,
                         const std::function<Status(const MatrixRow&)>& visit_row);

/// Sets `counts` to the number of calls of each allele of `row` in its sources, REF first. It is
/// left empty when no source has genotypes. Returns whether all sources have them.
/// Errors: those of read_genotypes().
Result<bool> count_row_alleles(const MatrixPlan& plan, const RowBlock& block, const MatrixRow& row,
                               std::vector<uint32_t>& counts, ScratchArena& arena);

}  // namespace fidelis
