#include "codec/field/row_output.h"

#include <cstring>

#include "codec/field/value_converter.h"

namespace fidelis::codec {
namespace {

/// Calls `store_row(row, output)` from `index` on while rows and outputs have the given key and
/// shape, and returns the index after them.
template <bool kPrefetches = false, typename RowStore>
[[gnu::always_inline]] inline size_t store_run(const FieldPlanes& field,
                                               const RowDestination destination, size_t index,
                                               int32_t key, FieldShape shape, RowStore store_row) {
  const int32_t* keys = field.get_row_keys();
  const size_t offset = destination.first_output_sample * shape.get_cell_size();
  for (; index < destination.rows.size(); ++index) {
    const size_t row = destination.rows[index];
    if (keys[row] != key || destination.output_shapes[index] != shape) break;
    if constexpr (kPrefetches) prefetch_output(destination, index);
    [[clang::always_inline]] store_row(row, destination.output_rows[index] + offset);
  }
  return index;
}

/// Stores at least the row at `index`, and returns the index after the last; or 0 for a wrong
/// shape.
[[gnu::always_inline]] inline size_t store_next_rows(size_t pitch, const FieldPlanes& field,
                                                     const RowDestination& destination,
                                                     size_t index) {
  const size_t first_row = destination.rows[index];
  const FieldShape shape = field.get_shape(first_row);
  const int32_t key = field.get_row_keys()[first_row];
  if (shape != destination.output_shapes[index]) return 0;
  if (key == kOpaqueRowKey) {
    store_opaque_row(field, destination, index);
    return index + 1;
  }
  const std::span<const uint32_t> samples = destination.samples;
  visit_row_converter(field, first_row, [&](const auto& converter) {
    if (samples.size() > 1 && is_range(samples)) {
      index = store_run<true>(field, destination, index, key, shape,
                              [=, first = samples[0]](size_t row, uint8_t* output) {
                                converter.store_cells(row * pitch + first, samples.size(), output);
                              });
      return;
    }
    index = store_run(field, destination, index, key, shape, [=](size_t row, uint8_t* output) {
#pragma clang loop vectorize(disable) unroll(disable)
      for (const uint32_t sample : samples) {
        converter.store_cells(row * pitch + sample, 1, output);
        output += converter.get_cell_size();
      }
    });
  });
  return index;
}

/// With one sample, the cells of the usual shape are converted across rows, and then only copied.
[[gnu::always_inline]] inline bool store_one_sample(const FieldPlanes& field,
                                                    const RowDestination& destination) {
  const size_t last_row = field.row_counts[0] - 1;
  const FieldShape shape = field.get_shape(last_row);
  const Plane<uint8_t> cells((last_row + 1) * shape.get_cell_size());
  size_t index = 0;
  const auto copy_cells = [&](const auto& converter) {
    index = store_run(field, destination, index, field.get_row_keys()[last_row], shape,
                      [=, cells = cells.data()](size_t row, uint8_t* output) {
                        std::memcpy(output, cells + row * converter.get_cell_size(),
                                    converter.get_cell_size());
                      });
  };
  visit_row_converter(field, last_row, [&](const auto& converter) {
    converter.store_cells(0, last_row + 1, cells.data());
  });
  while (true) {
    visit_row_converter(field, last_row, copy_cells);
    if (index == destination.rows.size()) return true;
    index = store_next_rows(1, field, destination, index);
    if (index == 0) return false;
  }
}

}  // namespace

void store_opaque_row(const FieldPlanes& field, const RowDestination& destination, size_t index) {
  const size_t cell_size = destination.output_shapes[index].get_cell_size();
  if (cell_size == 0) return;
  const std::span<const uint32_t> samples = destination.samples;
  const size_t run_count = is_range(samples) ? 1 : samples.size();
  uint8_t* output = destination.output_rows[index] + destination.first_output_sample * cell_size;
  for (const uint32_t sample : samples.first(run_count)) {
    output = std::copy_n(field.cells[destination.rows[index]] + sample * cell_size,
                         samples.size() / run_count * cell_size, output);
  }
}

bool store_rows(const Grid& grid, const FieldPlanes& field, const RowDestination& destination) {
  if (grid.pitch == 1 && !field.values.empty() &&
      field.get_row_keys()[field.row_counts[0] - 1] != kOpaqueRowKey) {
    return run_vectorized([&] { return store_one_sample(field, destination); });
  }
  return run_vectorized([&] {
    for (size_t index = 0; index < destination.rows.size();) {
      index = store_next_rows(grid.pitch, field, destination, index);
      if (index == 0) return false;
    }
    return true;
  });
}

}  // namespace fidelis::codec
