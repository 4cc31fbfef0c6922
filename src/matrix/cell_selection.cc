#include "matrix/cell_selection.h"

#include <algorithm>
#include <cstring>

namespace fidelis {
namespace {

/// A copy of a fixed size needs no call; the next cell overwrites the excess.
template <size_t kCopySize>
void gather_small_cells(const uint8_t* input, size_t cell_size,
                        std::span<const uint32_t> sample_order, uint8_t* output) {
  for (const uint32_t sample_index : sample_order) {
    std::memcpy(output, input + (sample_index * cell_size), kCopySize);
    output += cell_size;
  }
}

}  // namespace

void gather_cells(const uint8_t* input, size_t cell_size, std::span<const uint32_t> sample_order,
                  uint8_t* output) {
  if (cell_size == 1) return gather_small_cells<1>(input, cell_size, sample_order, output);
  if (cell_size == 2) return gather_small_cells<2>(input, cell_size, sample_order, output);
  if (cell_size <= 8) return gather_small_cells<8>(input, cell_size, sample_order, output);
  if (cell_size <= 32) return gather_small_cells<32>(input, cell_size, sample_order, output);
  for (const uint32_t sample_index : sample_order) {
    output = std::copy_n(input + (sample_index * cell_size), cell_size, output);
  }
}

FieldCells select_cells(const FieldCells& cells, std::span<const uint32_t> sample_indexes,
                        ScratchArena& arena) {
  const size_t cell_size = cells.shape.get_cell_size();
  uint8_t* const output = arena.allocate_bytes(sample_indexes.size() * cell_size);
  if (cell_size > 0) gather_cells(cells.data, cell_size, sample_indexes, output);
  return {cells.shape, output};
}

}  // namespace fidelis
