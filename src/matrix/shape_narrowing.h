#pragma once

#include "matrix/field_cells.h"
#include "matrix/row_block.h"
#include "matrix/scratch_arena.h"

namespace fidelis {

/// Gives each field of each record the shortest vector length and integer type that hold its
/// selected cells. A stored shape is the largest over all input samples, so it can reveal the
/// ploidy or the magnitude of the values of a withdrawn one.
void narrow_shapes(BatchRows& rows);

/// Returns the integer `cells` in the narrowest type that holds them, which may be in `arena`.
FieldCells narrow_integer_type(const FieldCells& cells, uint32_t sample_count, ScratchArena& arena);

}  // namespace fidelis
