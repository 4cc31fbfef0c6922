#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "fidelis/data_types.h"  // IWYU pragma: export

namespace fidelis {

/// A rectangle of cells.
struct CellBlock {
  uint32_t site_count = 0;
  uint32_t sample_count = 0;
  /// Per site, REF included.
  std::vector<uint16_t> allele_counts;
  /// Ascending by field_id.
  std::vector<FieldColumn> columns;
  /// Owns the rows after allocate_rows(); otherwise the creator keeps them alive.
  Buffer storage;
  /// Ascending: the site index and ID of each stored field that a withdrawal has left without a
  /// value, and so removed from its record.
  std::vector<std::pair<uint32_t, FieldId>> omitted_fields = {};

  /// Points every row at uninitialized storage of the size that `shapes` and `sample_count` give.
  void allocate_rows();
  /// Points the rows at consecutive bytes from `first_row` on, by field and then by site.
  void assign_rows(uint8_t* first_row);
  /// Returns the bytes of one sample's cells.
  size_t sum_cell_sizes() const;
};

/// Returns a view of some samples of `cells`.
CellBlock slice_samples(CellBlock cells, uint32_t first_sample, uint32_t sample_count);

}  // namespace fidelis
