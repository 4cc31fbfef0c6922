#include "codec/field/value_coder.h"

namespace fidelis::codec {

// Values are rarely negative, so a residual from a prediction of 0 needs no sign.
void code_residuals(const FieldContext& context, size_t index, unsigned stream, uint8_t* contexts,
                    int16_t* predictions) {
  const uint32_t row_count = context.field.row_counts[index];
  int16_t* values = context.field.values[index].data();
  if (context.coder.is_encoding()) {
    for_each_lane(context.grid, row_count, [=](size_t lane) {
      const int16_t prediction = predictions[lane];
      const int16_t folded = fold_residual(static_cast<int16_t>(values[lane] - prediction));
      predictions[lane] = prediction == 0 ? values[lane] : folded;
    });
    return context.coder.code_symbols(stream, row_count, contexts, predictions);
  }
  context.coder.code_symbols(stream, row_count, contexts, values);
  for_each_lane(context.grid, row_count,
                [=, patterns = context.field.patterns.data(), is_first = index == 0](size_t lane) {
                  const int16_t prediction = predictions[lane];
                  const int16_t symbol = values[lane];
                  const auto sum = static_cast<int16_t>(prediction + unfold_residual(symbol));
                  const int16_t value = prediction == 0 ? symbol : sum;
                  const int16_t fill_value = get_fill_value(patterns[lane], is_first);
                  values[lane] = contexts[lane] == kSkippedContext ? fill_value : value;
                });
}

SourcePlane::SourcePlane(const Grid& grid, const FieldPlanes& field, size_t index,
                         uint32_t row_count) {
  const uint32_t source_row_count = index < field.values.size() ? field.row_counts[index] : 0;
  if (source_row_count != 0 && source_row_count >= row_count) {
    values_ = field.values[index].data();
    return;
  }
  extended_values_ = Plane<int16_t>(grid.get_lane_count(row_count), kEndOfVector);
  values_ = extended_values_.data();
  if (source_row_count == 0) return;
  std::copy_n(field.values[index].data(), grid.get_lane_count(source_row_count),
              extended_values_.data());
}

}  // namespace fidelis::codec
