#pragma once

#include <array>
#include <vector>

#include "codec/cell_block.h"
#include "codec/field/field_role.h"
#include "codec/field/genotype_bits.h"
#include "codec/field/site_order.h"

namespace fidelis::codec {

/// Value planes use BCF's 16-bit sentinels, whatever the field's type.
constexpr int16_t kMissingValue = INT16_MIN;
constexpr int16_t kEndOfVector = INT16_MIN + 1;
constexpr int32_t kMaxNumericValueCount = 127;

/// The first three PL are predicted together, so their planes have room for all rows.
constexpr size_t kFullPlaneCount = 3;

/// A row's form is kOpaqueForm or an index into kScales. A float is stored as its value times the
/// scale; an integer row has kIntegerForm.
constexpr int32_t kOpaqueForm = 0;
constexpr int32_t kIntegerForm = 1;
constexpr int32_t kOpaqueRowKey = 0;
constexpr std::array<int16_t, 7> kScales = {1, 1, 10, 20, 100, 1000, 10000};

/// One field of a block of sites. Site columns and planes are indexed by the rows of a SiteOrder.
struct FieldPlanes {
  FieldRole role = FieldRole::kGeneric;

  Plane<int32_t> types;
  Plane<int32_t> value_counts;
  Plane<int32_t> forms;
  /// `value_counts` of numeric rows, and 0 for the others.
  Plane<int32_t> numeric_counts;
  /// Equal for numeric rows of the same shape and form; kOpaqueRowKey for the others.
  Plane<int32_t> row_keys;

  /// Plane `index` has each cell's value `index`, in its first `row_counts[index]` rows.
  /// Sentinels fill the lanes without one. GT has `genotypes` instead.
  std::vector<Plane<int16_t>> values;
  std::vector<uint32_t> row_counts;
  GenotypeBits genotypes;
  /// See cell_ends.h. All rows.
  Plane<uint8_t> ends;
  /// The sum of a cell's allele depths in all rows, if this field or its source has them.
  const int16_t* total_depths = nullptr;
  Plane<int16_t> total_depth_storage;

  /// BCF bytes by row: every row when encoding, and the opaque rows when decoding.
  Plane<const uint8_t*> cells;
  Plane<uint8_t> opaque_storage;

  /// The rows for which plane `index` has room.
  uint32_t get_row_capacity(size_t index) const {
    return row_counts[index < kFullPlaneCount ? 0 : index];
  }
  bool has_genotype_bits() const { return genotypes.alleles.get_row_count() != 0; }
  FieldShape get_shape(size_t row) const {
    return {static_cast<ValueType>(types[row]), static_cast<uint32_t>(value_counts[row])};
  }
};

/// Requests the input cells of a row shortly after `row`. A tile's rows are short slices of distant
/// records, which the hardware does not prefetch.
inline void prefetch_cells(const FieldPlanes& field, size_t row, size_t row_count,
                           size_t sample_count) {
  const size_t next_row = row + 4;
  if (next_row >= row_count || field.numeric_counts[next_row] == 0) return;
  const size_t size_bytes =
      std::min<size_t>(field.get_shape(next_row).get_cell_size() * sample_count, 2048);
  for (size_t offset = 0; offset < size_bytes; offset += 64)
    __builtin_prefetch(field.cells[next_row] + offset);
}

}  // namespace fidelis::codec
