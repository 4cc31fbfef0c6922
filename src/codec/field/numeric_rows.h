#pragma once

#include <span>

#include "codec/field/field_planes.h"

/// Conversion between BCF rows and value planes.
namespace fidelis::codec {

/// Returns the form of a row: opaque unless 16-bit planes reproduce every bit of it.
int32_t choose_row_form(FieldRole role, FieldShape shape, int32_t allele_count,
                        const uint8_t* cells, uint32_t sample_count);

/// Whether a row of this shape can have a form other than kOpaqueForm.
inline bool allows_numeric_form(FieldRole role, int32_t type, int32_t value_count,
                                int32_t allele_count) {
  const auto value_type = static_cast<ValueType>(type);
  if (role == FieldRole::kGenotype) {
    return value_type == ValueType::kInt8 && value_count >= 1 && value_count <= 2;
  }
  // A long vector at a site with few alleles would extend many planes over all rows.
  const int32_t genotype_count = get_expected_value_count(FieldRole::kLikelihoods, allele_count);
  return value_type != ValueType::kAbsent && value_type != ValueType::kChar && value_count >= 1 &&
         value_count <= std::clamp(genotype_count, 16, kMaxNumericValueCount);
}

/// Allocates `field.values` for its `numeric_counts`.
void allocate_value_planes(const Grid& grid, uint32_t row_count, FieldPlanes& field);

/// Fills `field.values` from `field.cells`. Padding lanes become kEndOfVector.
void load_value_planes(const Grid& grid, FieldPlanes& field);

/// Where decoded cells go.
struct RowDestination {
  /// The selected rows of the planes, and for each the output row and its shape.
  std::span<const uint32_t> rows;
  uint8_t* const* output_rows;
  const FieldShape* output_shapes;
  /// The selected columns of the planes; they go to consecutive cells of an output row.
  std::span<const uint32_t> samples;
  uint32_t first_output_sample;
};

/// Writes numeric and opaque rows. Returns false, at the first such row, if a shape differs.
bool store_rows(const Grid& grid, const FieldPlanes& field, const RowDestination& destination);

}  // namespace fidelis::codec
