#pragma once

#include <array>
#include <functional>
#include <vector>

#include "codec/cell_block.h"
#include "codec/field/field_role.h"
#include "codec/field/genotype_bits.h"
#include "codec/field/site_order.h"
#include "codec/simd/prefetch.h"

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

/// Takes sites of a block.
using SiteVisitor = std::function<void(std::span<const uint32_t> sites)>;

/// One field of a block of sites. Site columns and planes are indexed by the rows of a SiteOrder.
struct FieldPlanes {
  /// Returns a field with uninitialized site columns and `cells`, and without planes.
  static FieldPlanes allocate_shapes(FieldRole role, uint32_t row_count) {
    return {.role = role,
            .types = Plane<int32_t>(row_count),
            .value_counts = Plane<int32_t>(row_count),
            .forms = Plane<int32_t>(row_count),
            .numeric_counts = Plane<int32_t>(row_count),
            .row_keys = Plane<int32_t>(row_count),
            .cells = Plane<const uint8_t*>(row_count)};
  }

  FieldRole role = FieldRole::kGeneric;
  /// In a strip of a block's rows: that block, and the first of those rows.
  const FieldPlanes* block = nullptr;
  uint32_t first_row = 0;

  /// Unless kAbsent, the field is **uniform**: every row is numeric and has this integer type. Of
  /// the site columns it then has only `numeric_counts`. Only the decoder of one sample makes such
  /// fields, since the columns are several times as large as its cells.
  ValueType uniform_type = ValueType::kAbsent;
  Plane<int32_t> types;
  Plane<int32_t> value_counts;
  Plane<int32_t> forms;
  /// `value_counts` of numeric rows, and 0 for the others.
  Plane<int32_t> numeric_counts;
  /// Equal for numeric rows of the same shape and form; kOpaqueRowKey for the others.
  Plane<int32_t> row_keys;
  bool has_opaque_rows = false;

  /// Plane `index` has each cell's value `index`, in its first `row_counts[index]` rows.
  /// Sentinels fill the lanes without one. GT has `genotypes` instead. `row_counts` is empty
  /// without numeric rows.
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
  /// An encoder passes each site to it once, at a time when its cells are needed in the cache.
  SiteVisitor visit_sites;

  const FieldPlanes& get_block() const { return block != nullptr ? *block : *this; }
  /// The rows for which plane `index` has room.
  uint32_t get_row_capacity(size_t index) const {
    return row_counts[index < kFullPlaneCount ? 0 : index];
  }
  bool has_genotype_bits() const { return genotypes.alleles.get_row_count() != 0; }
  bool is_uniform() const { return uniform_type != ValueType::kAbsent; }
  const int32_t* get_row_keys() const { return (is_uniform() ? numeric_counts : row_keys).data(); }
  FieldShape get_shape(size_t row) const {
    if (is_uniform()) return {uniform_type, static_cast<uint32_t>(numeric_counts[row])};
    return {static_cast<ValueType>(types[row]), static_cast<uint32_t>(value_counts[row])};
  }
};

/// Requests the input cells of a later row of the block. A tile's rows are short slices of distant
/// records, which the hardware does not prefetch. They take a whole strip's time to arrive.
inline void prefetch_cells(const FieldPlanes& strip, size_t row, size_t sample_count) {
  constexpr size_t kMinDistanceRowCount = 8;
  const FieldPlanes& field = strip.get_block();
  const size_t next_row =
      strip.first_row + row + (strip.block != nullptr ? strip.row_counts[0] : kMinDistanceRowCount);
  if (next_row >= field.row_counts[0] || field.numeric_counts[next_row] == 0) return;
  prefetch_row(field.cells[next_row], field.get_shape(next_row).get_cell_size() * sample_count);
}

}  // namespace fidelis::codec
