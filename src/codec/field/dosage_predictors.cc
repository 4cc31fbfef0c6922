#include "codec/field/genome_predictor.h"
#include "codec/field/predictors.h"

namespace fidelis::codec {
namespace {

Plane<int32_t> get_row_scales(const FieldPlanes& field) {
  Plane<int32_t> scales(field.row_counts[0]);
  for (size_t row = 0; row < field.row_counts[0]; ++row) scales[row] = kScales[field.forms[row]];
  return scales;
}

/// Codes plane `index` with a context per site, which follows how well that site is imputed.
/// `predict(lane, scale)` returns a context of 0 or 1, which selects one of two sets of 8.
template <typename Predictor>
void code_with_site_contexts(const FieldContext& context, size_t index, unsigned stream,
                             const int32_t* scales, Predictor predict) {
  const uint32_t row_count = context.field.row_counts[index];
  const Plane<int32_t> row_contexts(row_count, 0);
  if (context.coder.is_encoding() && !context.coder.has_minimal_site_columns()) {
    run_vectorized([&, predict, pitch = size_t{context.grid.pitch},
                    values = context.field.values[index].data(),
                    slot = ValueSlot(context.field, index)] {
      constexpr uint8_t kMergedContexts[kContextCount] = {0, 1, 2, 3, 4, 4, 4, 5,
                                                          5, 5, 6, 6, 6, 7, 7, 7};
      int32_t row_context = kContextCount / 2;
      for (size_t row = 0; row < row_count; ++row) {
        uint16_t value_count = 0;
        uint16_t nonzero_count = 0;
        uint32_t magnitude_sum = 0;
        visit_lanes(pitch, [&, predict, values, slot, first_lane = row * pitch,
                            scale = static_cast<int16_t>(scales[row])](size_t sample) {
          const size_t lane = first_lane + sample;
          Prediction prediction;
          [[clang::always_inline]] prediction = predict(lane, scale);
          const auto error =
              static_cast<int16_t>(slot.is_present(lane) ? values[lane] - prediction.value : 0);
          value_count += slot.is_present(lane);
          nonzero_count += error != 0;
          magnitude_sum += static_cast<uint16_t>(std::abs(error));
        });
        row_context = classify_residuals({value_count, nonzero_count, magnitude_sum}, row_context);
        row_contexts[row] = kMergedContexts[row_context];
      }
    });
  }
  context.coder.code_site_column(row_contexts.data(), row_count);
  code_predicted_values(
      context, index, stream,
      [=](size_t lane, int16_t scale, int16_t row_context) {
        Prediction prediction;
        [[clang::always_inline]] prediction = predict(lane, scale);
        return Prediction{prediction.value,
                          static_cast<int16_t>(prediction.context * 8 + (row_context & 7))};
      },
      scales, row_contexts.data());
}

/// Returns the first DS of each cell in the scale of `context.field`; without one, GT's dosage.
Plane<int16_t> get_rescaled_dosages(const FieldContext& context, const int32_t* scales) {
  const uint32_t row_count = context.field.row_counts[0];
  const bool has_source = context.source != nullptr;
  // A factor has 16 fractional bits, and is passed in halves.
  const Plane<int32_t> whole_factors(row_count);
  const Plane<int32_t> fraction_factors(row_count);
  for (size_t row = 0; row < row_count; ++row) {
    fraction_factors[row] =
        has_source ? (scales[row] << 16) / kScales[context.source->forms[row]] : 0;
    whole_factors[row] = fraction_factors[row] >> 16;
  }
  const FieldPlanes no_field;
  const SourcePlane source(context.grid, has_source ? *context.source : no_field, 0, row_count);
  Plane<int16_t> dosages = context.grid.allocate_plane<int16_t>(row_count);
  for_each_cell(
      context.grid, row_count,
      [=, dosages = dosages.data(), source = source.data(), lows = context.calls.low_alleles.data(),
       highs = context.calls.high_alleles.data()](size_t lane, int16_t scale, int16_t whole_factor,
                                                  uint16_t fraction_factor) {
        const int16_t dosage = source[lane];
        const uint32_t fraction =
            (uint32_t{static_cast<uint16_t>(dosage)} * fraction_factor + 0x8000) >> 16;
        const auto rescaled = static_cast<int16_t>(dosage * whole_factor + fraction);
        const auto called =
            static_cast<int16_t>((lows[lane] == 1 ? scale : 0) + (highs[lane] == 1 ? scale : 0));
        dosages[lane] = dosage >= 0 ? rescaled : called;
      },
      scales, whole_factors.data(), fraction_factors.data());
  return dosages;
}

}  // namespace

void code_dosages(const FieldContext& context) {
  const Plane<int32_t> scales = get_row_scales(context.field);
  for (size_t index = 0; index < context.field.values.size(); ++index) {
    code_with_site_contexts(
        context, index, kFirstValueStream + std::min<size_t>(index, 1), scales.data(),
        [allele = static_cast<uint8_t>(index + 1), states = context.calls.states.data(),
         lows = context.calls.low_alleles.data(),
         highs = context.calls.high_alleles.data()](size_t lane, int16_t scale) {
          const bool is_low = (lows[lane] == allele) & (states[lane] != kHaploidCall);
          const auto dosage =
              static_cast<int16_t>((is_low ? scale : 0) + (highs[lane] == allele ? scale : 0));
          return Prediction{dosage, dosage != 0};
        });
  }
}

// At a biallelic site, DS = GP[1] + 2 GP[2] and the three sum to 1, so only GP[2] is news.
void code_probabilities(const FieldContext& context) {
  const FieldPlanes& field = context.field;
  if (field.values.size() < 3) return code_generic_values(context);
  const Plane<int32_t> scale_column = get_row_scales(field);
  const int32_t* scales = scale_column.data();
  const Plane<int16_t> dosage_plane = get_rescaled_dosages(context, scales);
  const int16_t* dosages = dosage_plane.data();
  const unsigned first_stream = kFirstValueStream + kValueStreamCount;
  for (size_t index = 3; index < field.values.size(); ++index) {
    code_along_genome(context, index, first_stream + 3, field.values[index].data());
  }
  code_with_site_contexts(context, 2, first_stream + 2, scales, [=](size_t lane, int16_t scale) {
    const int16_t dosage = dosages[lane];
    const bool is_certain =
        (dosage == 0) | (dosage == scale) | (dosage == static_cast<int16_t>(2 * scale));
    return Prediction{clamp_value(static_cast<int16_t>(dosage - scale)), !is_certain};
  });
  const SourcePlane homozygous(context.grid, field, 2, field.row_counts[0]);
  code_with_site_contexts(
      context, 1, first_stream + 1, scales,
      [=, homozygous = homozygous.data()](size_t lane, int16_t /*scale*/) {
        const int16_t dosage = dosages[lane];
        return Prediction{
            clamp_value(static_cast<int16_t>(dosage - 2 * clamp_value(homozygous[lane]))),
            dosage != 0};
      });
  const SourcePlane heterozygous(context.grid, field, 1, field.row_counts[0]);
  code_with_site_contexts(
      context, 0, first_stream, scales,
      [=, homozygous = homozygous.data(), heterozygous = heterozygous.data()](size_t lane,
                                                                              int16_t scale) {
        const auto others =
            static_cast<int16_t>(clamp_value(homozygous[lane]) + clamp_value(heterozygous[lane]));
        return Prediction{clamp_value(static_cast<int16_t>(scale - others)), others != 0};
      });
}

}  // namespace fidelis::codec
