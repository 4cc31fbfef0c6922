#include "codec/field/genome_predictor.h"
#include "codec/field/predictors.h"
#include "codec/simd/highway_targets.h"

// NOLINTBEGIN(bugprone-suspicious-include)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/field/dosage_predictors.cc"
#include <hwy/foreach_target.h>
// NOLINTEND(bugprone-suspicious-include)

#include "codec/field/prediction-inl.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {
namespace {

struct DosagePredictions {
  Values values;
  /// Selects one of two sets of 8 contexts.
  ValueMask is_second_set;
};

Plane<int32_t> get_row_scales(const FieldPlanes& field) {
  Plane<int32_t> scales(field.row_counts[0]);
  for (size_t row = 0; row < field.row_counts[0]; ++row) scales[row] = kScales[field.forms[row]];
  return scales;
}

template <typename Predictor>
HWY_INLINE RowResiduals measure_residuals(const FieldContext& context, size_t index, size_t row,
                                          Values scales, Predictor predict) {
  const Values zeros = set_values(0);
  RowResiduals residuals;
  ValueSum magnitudes;
  for (size_t sample = 0; sample < context.grid.sample_count; sample += kByteLaneCount) {
    const size_t lane = context.grid.get_lane_count(row) + sample;
    const ByteMask is_present =
        hn::And(find_present_lanes(load_bytes(&context.field.ends[lane]), index),
                mask_first_lanes(context.grid.sample_count - sample));
    const Values errors = keep_values(
        is_present, load_values(&context.field.values[index][lane]) - predict(lane, scales).values);
    residuals.value_count += hn::CountTrue(ByteTag(), is_present);
    residuals.nonzero_count += hn::CountTrue(ByteTag(), narrow_mask(~(errors == zeros)));
    magnitudes.add_values(clamp_values(get_maxima(errors, zeros - errors)));
  }
  residuals.magnitude_sum = magnitudes.get_sum();
  return residuals;
}

/// Codes plane `index` with a context per site, which follows how well that site is imputed.
/// `predict(lane, scales)` returns DosagePredictions.
template <typename Predictor>
HWY_INLINE void code_with_site_contexts(const FieldContext& context, size_t index, unsigned stream,
                                        const int32_t* scales, Predictor predict) {
  const uint32_t row_count = context.field.row_counts[index];
  const Plane<int32_t> row_contexts(row_count, 0);
  if (context.coder.is_encoding() && !context.coder.has_minimal_site_columns()) {
    constexpr uint8_t kMergedContexts[kContextCount] = {0, 1, 2, 3, 4, 4, 4, 5,
                                                        5, 5, 6, 6, 6, 7, 7, 7};
    int32_t row_context = kContextCount / 2;
    for (size_t row = 0; row < row_count; ++row) {
      row_context = classify_residuals(
          measure_residuals(context, index, row, set_values(static_cast<int16_t>(scales[row])),
                            predict),
          row_context);
      row_contexts[row] = kMergedContexts[row_context];
    }
  }
  context.coder.code_site_column(row_contexts.data(), row_count);
  code_predicted_values(
      context, index, stream,
      [=](size_t lane, Values row_scales, Values contexts) HWY_ATTR {
        const DosagePredictions predictions = predict(lane, row_scales);
        return Predictions{
            predictions.values,
            (narrow_values(contexts) & set_bytes(7)) |
                hn::IfThenElseZero(narrow_mask(predictions.is_second_set), set_bytes(8))};
      },
      scales, static_cast<const int32_t*>(row_contexts.data()));
}

HWY_INLINE ValueMask find_nonzero_values(Values values) { return ~(values == set_values(0)); }

/// Returns the copies of `allele` in the calls, times `scales`.
HWY_INLINE Values get_called_dosages(const Calls& calls, uint8_t allele, Values scales) {
  const ByteMask is_low =
      hn::AndNot(find_bytes(calls.states, kHaploidCall), find_bytes(calls.low_alleles, allele));
  return keep_values(is_low, scales) + keep_values(find_bytes(calls.high_alleles, allele), scales);
}

/// Returns the first DS of each cell in the scale of `context.field`; without one, GT's dosage.
Plane<int16_t> get_rescaled_dosages(const FieldContext& context, const int32_t* scales) {
  const uint32_t row_count = context.field.row_counts[0];
  const bool has_source = context.source != nullptr;
  // A factor has 15 fractional bits, and is passed in two parts.
  const Plane<int32_t> whole_factors(row_count);
  const Plane<int32_t> fraction_factors(row_count);
  for (size_t row = 0; row < row_count; ++row) {
    const int32_t divisor = has_source ? kScales[context.source->forms[row]] : 1;
    const int32_t factor = ((scales[row] << 15) + divisor / 2) / divisor;
    whole_factors[row] = factor >> 15;
    fraction_factors[row] = factor & INT16_MAX;
  }
  const FieldPlanes no_field;
  const SourcePlane source(context.grid, has_source ? *context.source : no_field, 0, row_count);
  Plane<int16_t> dosages = context.grid.allocate_plane<int16_t>(row_count);
  for_each_vector(
      context.grid, row_count,
      [dosages = dosages.data(), source = source.data(), call_reader = CallReader(context.calls)](
          size_t lane, Values row_scales, Values wholes, Values fractions) HWY_ATTR {
        const Values values = load_values(source + lane);
        store_values(select_values(values < set_values(0),
                                   get_called_dosages(call_reader.load_calls(lane), 1, row_scales),
                                   values * wholes + multiply_fractions(values, fractions)),
                     dosages + lane);
      },
      scales, whole_factors.data(), fraction_factors.data());
  return dosages;
}

void code_dosage_planes(const FieldContext& context) {
  const Plane<int32_t> scales = get_row_scales(context.field);
  for (size_t index = 0; index < context.field.values.size(); ++index) {
    code_with_site_contexts(
        context, index, kFirstValueStream + std::min<size_t>(index, 1), scales.data(),
        [index, call_reader = CallReader(context.calls)](size_t lane, Values row_scales) HWY_ATTR {
          const Values dosages =
              get_called_dosages(call_reader.load_calls(lane), index + 1, row_scales);
          return DosagePredictions{dosages, find_nonzero_values(dosages)};
        });
  }
}

// At a biallelic site, DS = GP[1] + 2 GP[2] and the three sum to 1, so only GP[2] is independent.
void code_probability_planes(const FieldContext& context) {
  const FieldPlanes& field = context.field;
  const Plane<int32_t> scale_column = get_row_scales(field);
  const int32_t* scales = scale_column.data();
  const Plane<int16_t> dosage_plane = get_rescaled_dosages(context, scales);
  const int16_t* dosages = dosage_plane.data();
  const unsigned first_stream = kFirstValueStream + kValueStreamCount;
  for (size_t index = 3; index < field.values.size(); ++index) {
    code_along_genome(context, index, first_stream + 3, field.values[index].data());
  }
  code_with_site_contexts(
      context, 2, first_stream + 2, scales, [=](size_t lane, Values scale) HWY_ATTR {
        const Values dosage = load_values(dosages + lane);
        const ValueMask is_certain =
            (dosage == set_values(0)) | (dosage == scale) | (dosage == scale + scale);
        return DosagePredictions{clamp_values(dosage - scale), ~is_certain};
      });
  const SourcePlane homozygous(context.grid, field, 2, field.row_counts[0]);
  code_with_site_contexts(
      context, 1, first_stream + 1, scales,
      [=, homozygous = homozygous.data()](size_t lane, Values /*scale*/) HWY_ATTR {
        const Values dosage = load_values(dosages + lane);
        const Values third = clamp_values(load_values(homozygous + lane));
        return DosagePredictions{clamp_values(dosage - third - third), find_nonzero_values(dosage)};
      });
  const SourcePlane heterozygous(context.grid, field, 1, field.row_counts[0]);
  code_with_site_contexts(context, 0, first_stream, scales,
                          [homozygous = homozygous.data(), heterozygous = heterozygous.data()](
                              size_t lane, Values scale) HWY_ATTR {
                            const Values others = clamp_values(load_values(homozygous + lane)) +
                                                  clamp_values(load_values(heterozygous + lane));
                            return DosagePredictions{clamp_values(scale - others),
                                                     find_nonzero_values(others)};
                          });
}

}  // namespace
}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace fidelis::codec {

void code_dosages(const FieldContext& context) { FIDELIS_DISPATCH(code_dosage_planes)(context); }

void code_probabilities(const FieldContext& context) {
  if (context.field.values.size() < 3) return code_generic_values(context);
  FIDELIS_DISPATCH(code_probability_planes)(context);
}

}  // namespace fidelis::codec
#endif
