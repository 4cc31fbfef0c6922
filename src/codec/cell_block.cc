#include "codec/cell_block.h"

namespace fidelis {

size_t CellBlock::sum_cell_sizes() const {
  size_t size_bytes = 0;
  for (const FieldColumn& column : columns) {
    for (const FieldShape& shape : column.shapes) size_bytes += shape.get_cell_size();
  }
  return size_bytes;
}

void CellBlock::allocate_rows() {
  // The heap would fault such a block in by small pages.
  constexpr size_t kMinRecycledBytes = 2 << 20;
  const size_t size_bytes = sum_cell_sizes() * sample_count;
  storage = size_bytes < kMinRecycledBytes ? Buffer::allocate(size_bytes)
                                           : Buffer::allocate_recycled(size_bytes);
  assign_rows(storage.data());
}

void CellBlock::assign_rows(uint8_t* first_row) {
  uint8_t* next_row = first_row;
  for (FieldColumn& column : columns) {
    column.rows.resize(site_count);
    for (uint32_t site = 0; site < site_count; ++site) {
      column.rows[site] = next_row;
      next_row += column.shapes[site].get_cell_size() * sample_count;
    }
  }
}

CellBlock slice_samples(CellBlock cells, uint32_t first_sample, uint32_t sample_count) {
  cells.sample_count = sample_count;
  for (FieldColumn& column : cells.columns) {
    for (uint32_t site = 0; site < cells.site_count; ++site) {
      column.rows[site] += column.shapes[site].get_cell_size() * first_sample;
    }
  }
  return cells;
}

}  // namespace fidelis
