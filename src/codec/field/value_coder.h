#pragma once

#include "codec/field/cell_ends.h"

/// Codes the value planes of numeric fields as differences from a prediction. Arithmetic wraps at
/// 16 bits, so a prediction changes only the size.
namespace fidelis::codec {

/// The streams of a numeric field. Those of a cross-field predictor follow the value streams.
constexpr unsigned kFirstValueStream = kEndStream + 1;
constexpr unsigned kValueStreamCount = 8;

/// The predictions and contexts of value plane `index`, with room for all rows of the field if it
/// is one of its first kFullPlaneCount.
class PredictedPlane {
 public:
  PredictedPlane(const FieldContext& context, size_t index);

  uint8_t* get_contexts() const { return contexts_.data(); }
  /// The values when encoding, and otherwise null.
  const int16_t* get_input() const { return context_.coder.is_encoding() ? get_values() : nullptr; }
  /// Takes the symbols when encoding. When decoding, the value plane takes the predictions.
  int16_t* get_output() const {
    return context_.coder.is_encoding() ? symbols_.data() : get_values();
  }

  void code_values(unsigned stream) const;

 private:
  int16_t* get_values() const { return context_.field.values[index_].data(); }

  const FieldContext& context_;
  size_t index_;
  Plane<uint8_t> contexts_;
  Plane<int16_t> symbols_;
};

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
