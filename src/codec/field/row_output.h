#pragma once

#include <span>

#include "codec/field/field_planes.h"

namespace fidelis::codec {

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

/// Writes the opaque row at `index` of `destination`, whose shape has been checked.
void store_opaque_row(const FieldPlanes& field, const RowDestination& destination, size_t index);

/// Writes numeric and opaque rows as BCF. Returns false, at the first such row, if a shape differs.
bool store_rows(const Grid& grid, const FieldPlanes& field, const RowDestination& destination);

}  // namespace fidelis::codec
