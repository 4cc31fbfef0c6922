// What the predictors of all fields share. Included once per Highway target.
#if defined(FIDELIS_PREDICTION_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef FIDELIS_PREDICTION_INL_H
#undef FIDELIS_PREDICTION_INL_H
#else
#define FIDELIS_PREDICTION_INL_H
#endif

#include "codec/field/value_coder.h"
#include "codec/simd/value_vectors-inl.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {

struct Predictions {
  Values values;
  ByteVector contexts;
};

struct Calls {
  ByteVector states;
  ByteVector low_alleles;
  ByteVector high_alleles;

  HWY_INLINE ByteMask find_carriers(uint8_t allele) const {
    return hn::Or(find_bytes(low_alleles, allele), find_bytes(high_alleles, allele));
  }
};

/// The addresses of CallPlanes, for a kernel to hold in registers.
class CallReader {
 public:
  explicit CallReader(const CallPlanes& calls)
      : states_(calls.states.data()),
        low_alleles_(calls.low_alleles.data()),
        high_alleles_(calls.high_alleles.data()) {}

  HWY_INLINE Calls load_calls(size_t lane) const {
    return {load_bytes(states_ + lane), load_bytes(low_alleles_ + lane),
            load_bytes(high_alleles_ + lane)};
  }

 private:
  const uint8_t* states_;
  const uint8_t* low_alleles_;
  const uint8_t* high_alleles_;
};

/// As ValueSlot::is_present(), given the cells' ends.
HWY_INLINE ByteMask find_present_lanes(ByteVector ends, size_t index) {
  return hn::Eq(hn::Max(ends, set_bytes(index * 2 + 2)), ends);
}

/// The inverse of add_prediction() in residual.h.
HWY_INLINE Values subtract_predictions(Values values, Values predictions) {
  const Values residuals = values - predictions;
  return select_values(predictions == set_values(0), values,
                       (residuals + residuals) ^ shift_right<15>(residuals));
}

/// Fills a PredictedPlane.
class PredictionWriter {
 public:
  explicit PredictionWriter(const PredictedPlane& plane)
      : contexts_(plane.get_contexts()), input_(plane.get_input()), output_(plane.get_output()) {}

  /// A lane without value `index` is predicted as its sentinel, and skipped.
  HWY_INLINE void store_predictions(size_t lane, size_t index, ByteVector ends,
                                    Predictions predictions) const {
    const ByteMask is_present = find_present_lanes(ends, index);
    const Values sentinels =
        index == 0 ? set_values(kMissingValue)
                   : select_values(hn::TestBit(ends, set_bytes(1)), set_values(kMissingValue),
                                   set_values(kEndOfVector));
    const Values values = select_values(is_present, predictions.values, sentinels);
    store_values(
        input_ == nullptr ? values : subtract_predictions(load_values(input_ + lane), values),
        output_ + lane);
    hn::StoreU(hn::IfThenElse(is_present, predictions.contexts, set_bytes(kSkippedContext)),
               ByteTag(), contexts_ + lane);
  }

 private:
  uint8_t* contexts_;
  const int16_t* input_;
  int16_t* output_;
};

/// Codes value plane `index`. `predict` is called as for_each_vector() calls its visitor, and
/// returns Predictions.
template <typename Predictor, typename... Columns>
HWY_INLINE void code_predicted_values(const FieldContext& context, size_t index, unsigned stream,
                                      Predictor predict, Columns... columns) {
  const PredictedPlane plane(context, index);
  for_each_vector(
      context.grid, context.field.row_counts[index],
      [=, writer = PredictionWriter(plane), ends = context.field.ends.data()](
          size_t lane, auto... values) HWY_ATTR {
        [[clang::always_inline]] writer.store_predictions(lane, index, load_bytes(ends + lane),
                                                          predict(lane, values...));
      },
      columns...);
  plane.code_values(stream);
}

/// The value planes of a coded field from `first_index` on, which usually have only the rows of
/// multi-allelic sites.
class LaterPlanes {
 public:
  LaterPlanes(const Grid& grid, const FieldPlanes& field, size_t first_index)
      : field_(field),
        pitch_(grid.pitch),
        first_index_(first_index),
        lane_count_(first_index < field.values.size() ? field.row_counts[first_index] * pitch_
                                                      : 0) {}

  /// Calls `visit(index, values)` for each plane that has `lane`.
  template <typename Visitor>
  HWY_INLINE void visit_values(size_t lane, Visitor visit) const {
    if (lane >= lane_count_) [[likely]]
      return;
    for (size_t index = first_index_;
         index < field_.values.size() && lane < field_.row_counts[index] * pitch_; ++index) {
      [[clang::always_inline]] visit(index, load_values(&field_.values[index][lane]));
    }
  }

 private:
  const FieldPlanes& field_;
  size_t pitch_;
  size_t first_index_;
  size_t lane_count_;
};

}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
