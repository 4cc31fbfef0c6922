#pragma once

#include "matrix/matrix_plan.h"

namespace fidelis {

/// Errors: kInvalidArgument if `block` would have a further requested row, were the records with
/// BatchRules::undecided_filter_indexes to pass the filters.
Status check_undecided_filters(const MatrixPlan& plan, const RowBlock& block);

}  // namespace fidelis
