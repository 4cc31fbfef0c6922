#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.h"

namespace fidelis {

/// Index into a batch's list of FORMAT fields.
using FieldId = uint16_t;

/// BCF's type codes. Values use BCF's encodings, the missing and end-of-vector sentinels included.
enum class ValueType : uint8_t {
  kAbsent = 0,
  kInt8 = 1,
  kInt16 = 2,
  kInt32 = 3,
  kFloat = 5,
  kChar = 7
};

constexpr size_t get_value_size(ValueType type) {
  constexpr uint8_t kSizes[8] = {0, 1, 2, 4, 0, 4, 0, 1};
  return kSizes[static_cast<uint8_t>(type) & 7];
}

/// The type and vector length of one field in one record. It is that of the input record, so all
/// tiles of a site group agree on it. `{kAbsent, 0}` when the record lacks the field.
struct FieldShape {
  ValueType type = ValueType::kAbsent;
  uint32_t value_count = 0;

  /// Bytes per sample.
  size_t get_cell_size() const { return get_value_size(type) * value_count; }
  bool operator==(const FieldShape&) const = default;
};

/// One field of a CellBlock; both vectors have one element per site.
struct FieldColumn {
  FieldId field_id = 0;
  std::vector<FieldShape> shapes;
  /// rows[site] addresses `sample_count` cells, laid out as in a BCF record, without alignment.
  /// Rows need not be adjacent: they may point into input or output records.
  std::vector<uint8_t*> rows;
};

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
