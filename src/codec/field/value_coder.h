#pragma once

#include "codec/field/cell_ends.h"

/// Codes the value planes of numeric fields as differences from a prediction. Arithmetic wraps at
/// 16 bits, so a prediction changes only the size.
namespace fidelis::codec {

/// The streams of a numeric field. Those of a cross-field predictor follow the value streams.
constexpr unsigned kFirstValueStream = kEndStream + 1;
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
  int16_t context;
};

/// Returns floor(log2(value)) of a value that is not negative, limited to 0 to 6.
[[gnu::always_inline]] inline int16_t get_octave(int16_t value) {
  const auto get_step = [=](int shift) {
    return std::min<uint16_t>(static_cast<uint16_t>(value) >> shift, 2);
  };
  return static_cast<int16_t>(get_step(1) + get_step(3) + get_step(5));
}

/// The predictions and contexts of value plane `index`.
class PredictedPlane {
 public:
  PredictedPlane(const FieldContext& context, size_t index);

  /// `predict` is called as for_each_cell() calls its visitor, and returns a Prediction. A lane
  /// without a value is predicted as its sentinel, and skipped.
  template <typename Predictor, typename... Columns>
  void predict_values(Predictor predict, Columns... columns) const {
    for_each_cell(
        context_.grid, context_.field.row_counts[index_],
        [=, contexts = get_contexts(), predictions = get_predictions(),
         slot = ValueSlot(context_.field, index_)](size_t lane, auto... values) {
          Prediction prediction;
          [[clang::always_inline]] prediction = predict(lane, values...);
          const int16_t sentinel = slot.get_sentinel(lane);
          predictions[lane] = slot.is_present(lane) ? prediction.value : sentinel;
          contexts[lane] =
              slot.is_present(lane) ? static_cast<uint8_t>(prediction.context) : kSkippedContext;
        },
        columns...);
  }

  uint8_t* get_contexts() const { return contexts_.data(); }
  /// When decoding, this is the value plane itself.
  int16_t* get_predictions() const {
    return context_.coder.is_decoding() ? context_.field.values[index_].data()
                                        : predictions_.data();
  }

  void code_values(unsigned stream) const;

 private:
  const FieldContext& context_;
  size_t index_;
  Plane<uint8_t> contexts_;
  Plane<int16_t> predictions_;
};

template <typename Predictor, typename... Columns>
void code_predicted_values(const FieldContext& context, size_t index, unsigned stream,
                           Predictor predict, Columns... columns) {
  const PredictedPlane plane(context, index);
  plane.predict_values(predict, columns...);
  plane.code_values(stream);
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
