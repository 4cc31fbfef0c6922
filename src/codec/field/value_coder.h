#pragma once

#include "codec/field/cell_pattern.h"

/// Codes the value planes of numeric fields as differences from a prediction. Arithmetic wraps at
/// 16 bits, so a prediction changes only the size.
namespace fidelis::codec {

/// Streams of a numeric field.
constexpr unsigned kFirstValueStream = kPatternStream + 1;
constexpr unsigned kValueStreamCount = 8;

/// Everything that the predictor of one field works with.
struct FieldContext {
  PlaneCoder& coder;
  const Grid& grid;
  const CallPlanes& calls;
  /// The field that find_source_field() chose, or null.
  const FieldPlanes* source;
  FieldPlanes& field;
};

struct Prediction {
  int16_t value;
  uint8_t context;
};

inline int16_t fold_residual(int16_t residual) {
  return static_cast<int16_t>(residual * 2 ^ residual >> 15);
}
inline int16_t unfold_residual(int16_t symbol) {
  return static_cast<int16_t>(static_cast<uint16_t>(symbol) >> 1 ^ -(symbol & 1));
}

/// Returns how many of the ascending `kThresholds` are at most `value`.
template <int16_t... kThresholds>
uint8_t quantize_value(int16_t value) {
  return static_cast<uint8_t>((uint8_t{value >= kThresholds} + ...));
}

/// Codes value plane `index` against `predictions`, which it may overwrite.
void code_residuals(const FieldContext& context, size_t index, unsigned stream, uint8_t* contexts,
                    int16_t* predictions);

/// Codes value plane `index` against `predict(row, lane)`, which returns a Prediction.
template <typename Predictor>
void code_predicted_values(const FieldContext& context, size_t index, unsigned stream,
                           Predictor predict) {
  const uint32_t row_count = context.field.row_counts[index];
  const Plane<uint8_t> contexts = context.grid.allocate_plane<uint8_t>(row_count);
  const Plane<int16_t> predictions = context.grid.allocate_plane<int16_t>(row_count);
  for_each_cell(context.grid, row_count,
                [=, contexts = contexts.data(), predictions = predictions.data(),
                 lengths = context.field.lengths.data(),
                 index = static_cast<uint8_t>(index)](size_t row, size_t lane) {
                  Prediction prediction;
                  [[clang::always_inline]] prediction = predict(row, lane);
                  predictions[lane] = prediction.value;
                  contexts[lane] = index < lengths[lane] ? prediction.context : kSkippedContext;
                });
  code_residuals(context, index, stream, contexts.data(), predictions.data());
}

/// A value plane of another field, extended with sentinels where it has too few rows.
class SourcePlane {
 public:
  SourcePlane(const Grid& grid, const FieldPlanes& field, size_t index, uint32_t row_count);
  const int16_t* data() const { return values_; }

 private:
  Plane<int16_t> extended_values_;
  const int16_t* values_;
};

}  // namespace fidelis::codec
