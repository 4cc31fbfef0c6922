#pragma once

#include "query/output/arrays/array.h"
#include "query/output/arrays/measured_block.h"

namespace fidelis {

/// Writes the rows of `block` into `arrays` from `first_row_index` on, and its strings into part
/// `part_index`. The arrays were allocated for extents that cover the block. Blocks with different
/// rows and parts may be written concurrently.
/// Errors: kFailedPrecondition when records store one key with incompatible types.
Status write_block_arrays(const ArraySchema& schema, const MeasuredBlock& block,
                          size_t first_row_index, size_t part_index, ArraySet& arrays);

}  // namespace fidelis
