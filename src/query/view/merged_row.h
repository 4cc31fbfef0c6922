#pragma once

#include <vector>

#include "formats/vcf/typed_output.h"
#include "query/scan/row_block.h"

namespace fidelis {

/// A batch's record in a RowBlock.
struct SiteSource {
  uint32_t batch_index = 0;
  uint32_t site_index = 0;
  /// The row's index of each of the record's alleles. Empty when the two lists are the same.
  std::vector<uint32_t> allele_map;
};

/// The records that form one output row.
struct MergedRow {
  /// At least one, ascending by batch.
  std::vector<SiteSource> sources;
  uint32_t allele_count = 0;
  uint32_t reference_length = 0;
  /// Typed strings; empty when they are those of the first source.
  Bytes alleles;
};

/// The cells of one field of one record, for the selected samples of its batch.
struct FieldCells {
  FieldShape shape;
  const uint8_t* data = nullptr;

  TypedValue get_cell(size_t sample_index) const {
    return {shape, {data + (sample_index * shape.get_cell_size()), shape.get_cell_size()}};
  }
  /// The values of the first `sample_count` cells.
  TypedValue get_cells(size_t sample_count) const {
    return {shape, {data, sample_count * shape.get_cell_size()}};
  }
};

inline FieldCells get_field_cells(const RowBlock& block, const SiteSource& source,
                                  uint32_t column_index) {
  const FieldColumn& column = block.batches[source.batch_index].cells.columns[column_index];
  return {column.shapes[source.site_index], column.rows[source.site_index]};
}

inline const SiteBlock& get_sites(const RowBlock& block, const SiteSource& source) {
  return *block.batches[source.batch_index].sites;
}

}  // namespace fidelis
