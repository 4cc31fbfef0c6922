#include "codec/field/predictors.h"
#include "codec/simd/highway_targets.h"

// NOLINTBEGIN(bugprone-suspicious-include)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/field/quality_predictor.cc"
#include <hwy/foreach_target.h>
// NOLINTEND(bugprone-suspicious-include)

#include "codec/field/prediction-inl.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {
namespace {

/// The two smallest of some PL. As unsigned numbers, the sentinels are larger than any.
class SmallestLikelihoods {
 public:
  HWY_INLINE explicit SmallestLikelihoods(Values first) : minima_(first) {}

  HWY_INLINE void add_likelihoods(Values values) {
    add_half(values.low, minima_.low, seconds_.low);
    add_half(values.high, minima_.high, seconds_.high);
  }
  /// Negative in a cell without two PL.
  HWY_INLINE Values get_seconds() const { return seconds_; }

 private:
  static HWY_INLINE void add_half(HalfValues values, HalfValues& minima, HalfValues& seconds) {
    const Words words = hn::BitCast(WordTag(), values);
    const Words smallest = hn::BitCast(WordTag(), minima);
    seconds =
        hn::BitCast(ValueTag(), hn::Min(hn::BitCast(WordTag(), seconds), hn::Max(smallest, words)));
    minima = hn::BitCast(ValueTag(), hn::Min(smallest, words));
  }

  Values minima_;
  Values seconds_ = set_values(-1);
};

/// Most callers cap GQ, at 99.
int16_t code_cap(const FieldContext& context) {
  int32_t cap = context.coder.is_encoding() ? context.encoding->statistics.max_value : 0;
  context.coder.code_parameter(cap);
  return static_cast<int16_t>(cap);
}

/// `load_seconds(lane)` returns the second smallest PL, or negative numbers. A cell without it is
/// predicted as a reference call, at 3 per read.
template <typename SecondLoader>
HWY_INLINE void code_quality_plane(const FieldContext& context, const int16_t* depths,
                                   SecondLoader load_seconds) {
  code_predicted_values(
      context, 0, kFirstValueStream + kValueStreamCount,
      [=, cap = code_cap(context), states = context.calls.states.data()](size_t lane) HWY_ATTR {
        const Values seconds = load_seconds(lane);
        const ValueMask is_absent = seconds < set_values(0);
        const Values depth = clamp_values(load_values(depths + lane));
        const Values qualities = select_values(is_absent, depth + depth + depth, seconds);
        const ByteVector kinds =
            hn::IfThenElseZero(narrow_mask(is_absent), set_bytes(8)) |
            hn::IfThenElseZero(narrow_mask(qualities < set_values(cap)), set_bytes(4));
        return Predictions{get_minima(qualities, set_values(cap)),
                           kinds | load_bytes(states + lane)};
      });
}

void code_qualities(const FieldContext& context) {
  const Grid& grid = context.grid;
  const FieldPlanes& source = *context.source;
  if (source.role == FieldRole::kDepth) {
    return code_quality_plane(context, source.values[0].data(),
                              [](size_t /*lane*/) HWY_ATTR { return set_values(-1); });
  }
  const uint32_t row_count = source.row_counts[0];
  const SourcePlane middle(grid, source, 1, row_count);
  const SourcePlane last(grid, source, 2, row_count);
  const Plane<int16_t> no_depths = source.total_depths == nullptr
                                       ? grid.allocate_zero_plane<int16_t>(row_count)
                                       : Plane<int16_t>();
  code_quality_plane(context,
                     source.total_depths != nullptr ? source.total_depths : no_depths.data(),
                     [first = source.values[0].data(), middle = middle.data(), last = last.data(),
                      later = LaterPlanes(grid, source, 3)](size_t lane) HWY_ATTR {
                       SmallestLikelihoods smallest(load_values(first + lane));
                       smallest.add_likelihoods(load_values(middle + lane));
                       smallest.add_likelihoods(load_values(last + lane));
                       later.visit_values(lane, [&](size_t /*index*/, Values values)
                                                    HWY_ATTR { smallest.add_likelihoods(values); });
                       return smallest.get_seconds();
                     });
}

}  // namespace
}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace fidelis::codec {

void code_genotype_qualities(const FieldContext& context) {
  if (context.source == nullptr || context.field.values.size() > 1)
    return code_generic_values(context);
  FIDELIS_DISPATCH(code_qualities)(context);
}

void collect_quality_statistics(const FieldContext& context, FieldStatistics& statistics) {
  statistics.max_value =
      run_vectorized([initial = statistics.max_value, values = context.field.values[0].data(),
                      count = context.grid.get_lane_count(context.field.row_counts[0])] {
        int16_t maximum = initial;
        for (size_t lane = 0; lane < count; ++lane) maximum = std::max(maximum, values[lane]);
        return maximum;
      });
}

}  // namespace fidelis::codec
#endif
