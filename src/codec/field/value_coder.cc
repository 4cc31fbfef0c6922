#include "codec/field/value_coder.h"

namespace fidelis::codec {

PredictedPlane::PredictedPlane(const FieldContext& context, size_t index)
    : context_(context),
      index_(index),
      contexts_(context.grid.allocate_plane<uint8_t>(context.field.get_row_capacity(index))) {
  if (context.coder.is_encoding())
    symbols_ = context.grid.allocate_plane<int16_t>(context.field.get_row_capacity(index));
}

void PredictedPlane::code_values(unsigned stream) const {
  context_.code_symbols(stream, index_, contexts_.data(), get_output(), SymbolUse::kAddPrediction);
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
