#pragma once

#include <span>

#include "matrix/field_cells.h"
#include "matrix/scratch_arena.h"

namespace fidelis {

/// Copies cell sample_order[i] of `input` to cell i of `output`. Both are followed by
/// Buffer::kPaddingBytes, which may be read and overwritten.
void gather_cells(const uint8_t* input, size_t cell_size, std::span<const uint32_t> sample_order,
                  uint8_t* output);

/// As gather_cells(), into `arena`.
FieldCells select_cells(const FieldCells& cells, std::span<const uint32_t> sample_indexes,
                        ScratchArena& arena);

}  // namespace fidelis
