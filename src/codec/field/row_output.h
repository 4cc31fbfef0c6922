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

/// A tile's part of an output row is short and far from that of the next row, so the hardware does
/// not prefetch it. Writers request it this many rows ahead.
constexpr size_t kPrefetchRowCount = 4;

[[gnu::always_inline]] inline void prefetch_output(const void* output, size_t size_bytes) {
  for (size_t offset = 0; offset < size_bytes; offset += 64)
    __builtin_prefetch(static_cast<const uint8_t*>(output) + offset, 1);
}

/// Requests the output of the row kPrefetchRowCount after `index`.
[[gnu::always_inline]] inline void prefetch_output(const RowDestination& destination,
                                                   size_t index) {
  index += kPrefetchRowCount;
  if (index >= destination.rows.size()) return;
  const size_t cell_size = destination.output_shapes[index].get_cell_size();
  prefetch_output(destination.output_rows[index] + destination.first_output_sample * cell_size,
                  destination.samples.size() * cell_size);
}

/// Writes the opaque row at `index` of `destination`, whose shape has been checked.
void store_opaque_row(const FieldPlanes& field, const RowDestination& destination, size_t index);

/// Writes numeric and opaque rows as BCF. Returns false, at the first such row, if a shape differs.
bool store_rows(const Grid& grid, const FieldPlanes& field, const RowDestination& destination);

}  // namespace fidelis::codec
