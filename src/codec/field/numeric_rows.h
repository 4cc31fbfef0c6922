#pragma once

#include "codec/field/field_planes.h"

/// Conversion of BCF rows to value planes.
namespace fidelis::codec {

/// Returns the form of a row: opaque unless 16-bit planes reproduce every bit of it. A float row
/// gets the first form that does, starting from `preferred_form`.
int32_t choose_row_form(FieldRole role, FieldShape shape, int32_t allele_count,
                        const uint8_t* cells, uint32_t sample_count, int32_t preferred_form);

/// Whether a row of this shape can have a form other than kOpaqueForm.
[[gnu::always_inline]] inline bool allows_numeric_form(FieldRole role, uint32_t type,
                                                       uint32_t value_count, int32_t allele_count) {
  const bool is_genotype = role == FieldRole::kGenotype;
  // A long vector at a site with few alleles would extend many planes over all rows.
  const int32_t genotype_count = get_expected_value_count(FieldRole::kLikelihoods, allele_count);
  const uint32_t max_count =
      is_genotype ? 2 : std::min(std::max(genotype_count, 16), kMaxNumericValueCount);
  const auto max_type = static_cast<uint32_t>(is_genotype ? ValueType::kInt8 : ValueType::kFloat);
  return (type - 1 < max_type) & (value_count - 1 < max_count);
}

/// Whether a few scattered values make up the rows of `field.cells`. Such a field is smaller as
/// dictionary entries than as differences.
bool has_categorical_cells(const FieldPlanes& field, uint32_t row_count, uint32_t sample_count);

/// Sets the members of `field` that follow from its shapes and forms: the numeric counts, the row
/// keys, the row counts and `has_opaque_rows`.
void classify_rows(uint32_t row_count, FieldPlanes& field);

/// Returns the uniform field whose rows have `count_offset` values more than expected, as after
/// classify_rows(). Returns nothing unless all these shapes are valid and numeric.
std::optional<FieldPlanes> make_uniform_field(FieldRole role, const SiteOrder& order,
                                              ValueType type, int32_t count_offset,
                                              uint32_t max_cell_size);

/// Allocates the values and the ends of `field` for its row counts.
void allocate_value_planes(const Grid& grid, FieldPlanes& field);

/// With one sample, a plane ends within a vector. Fills the rest of that vector with sentinels.
void pad_value_planes(const Grid& grid, const FieldPlanes& field);

/// Fills the values and the ends of `field` from its cells. Padding lanes become kMissingValue.
void load_cells(const Grid& grid, const FieldPlanes& field);

/// Returns `row_count` rows of a classified `block`, which must outlive them, with loaded cells.
FieldPlanes load_strip(const Grid& grid, const FieldPlanes& block, uint32_t first_row,
                       uint32_t row_count);

}  // namespace fidelis::codec
