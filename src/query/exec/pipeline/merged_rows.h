#pragma once

#include "query/exec/pipeline/row_queue.h"

namespace fidelis {

/// Estimates the rows of `block` after the merge, divided by those of its largest batch. The result
/// is 1 when the batches list the same sites, and their number when they share none.
double estimate_row_expansion(const BlockSlices& block);

}  // namespace fidelis
