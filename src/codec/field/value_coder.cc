#include "codec/field/value_coder.h"

#include "codec/entropy/residual.h"

namespace fidelis::codec {

PredictedPlane::PredictedPlane(const FieldContext& context, size_t index)
    : context_(context),
      index_(index),
      contexts_(context.grid.allocate_plane<uint8_t>(context.field.get_row_capacity(index))) {
  if (context.coder.is_encoding())
    predictions_ = context.grid.allocate_plane<int16_t>(context.field.get_row_capacity(index));
}

void PredictedPlane::code_values(unsigned stream) const {
  const uint32_t row_count = context_.field.row_counts[index_];
  int16_t* predictions = get_predictions();
  if (context_.coder.is_encoding()) {
    for_each_lane(context_.grid, row_count,
                  [=, values = context_.field.values[index_].data()](size_t lane) {
                    predictions[lane] = subtract_prediction(values[lane], predictions[lane]);
                  });
  }
  context_.coder.code_symbols(stream, row_count, contexts_.data(), predictions,
                              SymbolUse::kAddPrediction);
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
