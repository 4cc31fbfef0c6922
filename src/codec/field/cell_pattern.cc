#include "codec/field/cell_pattern.h"

namespace fidelis::codec {
namespace {

/// Extends each cell's pattern from its last value towards its first.
void find_patterns(const Grid& grid, const FieldPlanes& field) {
  int16_t* patterns = field.patterns.data();
  const int32_t* counts = field.numeric_counts.data();
  for (auto index = static_cast<int16_t>(field.values.size()); index-- > 0;) {
    const int16_t* values = field.values[index].data();
    for_each_cell(grid, field.row_counts[index], [=](size_t row, size_t lane) {
      const auto later_count = static_cast<int16_t>(counts[row] - index - 1);
      const int16_t pattern = patterns[lane];
      const int16_t value = values[lane];
      const bool is_in_tail = (value <= kEndOfVector) & (pattern >> 1 == later_count);
      const int16_t missing_bit = value == kMissingValue;
      const bool extends_tail = is_in_tail & ((later_count == 0) | ((pattern & 1) == missing_bit));
      const bool is_dot = is_in_tail & (index == 0) & (missing_bit > (pattern & 1));
      const auto extended = static_cast<int16_t>((pattern + 2) | missing_bit);
      patterns[lane] = is_dot ? kDotPattern : extends_tail ? extended : pattern;
    });
  }
}

}  // namespace

void code_cell_patterns(PlaneCoder& coder, const CallPlanes& calls, const FieldPlanes* source,
                        FieldPlanes& field) {
  const Grid& grid = coder.get_grid();
  const uint32_t row_count = field.row_counts[0];
  const Plane<uint8_t> context_plane = grid.allocate_plane<uint8_t>(row_count);
  const bool has_source = source != nullptr;
  field.patterns = coder.is_decoding() && has_source ? grid.allocate_plane<int16_t>(row_count)
                                                     : grid.allocate_zero_plane<int16_t>(row_count);
  field.lengths = grid.allocate_plane<uint8_t>(row_count);
  const int32_t* counts = field.numeric_counts.data();
  int16_t* patterns = field.patterns.data();

  // Without a source, the field's own plane supplies zeros.
  const int16_t* source_patterns = has_source ? source->patterns.data() : patterns;
  for_each_cell(
      grid, row_count,
      [=, states = calls.states.data(), contexts = context_plane.data()](size_t row, size_t lane) {
        const auto source_class = std::min<uint16_t>(source_patterns[lane], 3);
        const auto context = static_cast<uint8_t>(states[lane] + source_class * 4);
        contexts[lane] = counts[row] != 0 ? context : kSkippedContext;
      });
  if (coder.is_encoding()) find_patterns(grid, field);
  coder.code_symbols(kPatternStream, row_count, context_plane.data(), patterns);

  for_each_cell(grid, row_count, [=, lengths = field.lengths.data()](size_t row, size_t lane) {
    const auto count = static_cast<uint16_t>(counts[row]);
    const auto pattern = static_cast<uint16_t>(patterns[lane]);
    const uint16_t tail_count = pattern == kDotPattern ? count : pattern >> 1;
    lengths[lane] = count - std::min(tail_count, count);
  });
}

}  // namespace fidelis::codec
