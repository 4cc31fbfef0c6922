#include "codec/field/genome_predictor.h"
#include "codec/field/predictors.h"

namespace fidelis::codec {
namespace {

/// Sets `sums` to `input` plus `sign` times the ALT depths, among which a sentinel counts as 0.
void add_alternate_depths(const FieldContext& context, const int16_t* input, int16_t sign,
                          int16_t* sums) {
  const FieldPlanes& field = context.field;
  const size_t alternate_lane_count =
      field.values.size() > 1 ? context.grid.get_lane_count(field.row_counts[1]) : 0;
  std::copy(input + alternate_lane_count, input + context.grid.get_lane_count(field.row_counts[0]),
            sums + alternate_lane_count);
  for (size_t index = 1; index < field.values.size(); ++index, input = sums) {
    for_each_lane(context.grid, field.row_counts[index],
                  [=, depths = field.values[index].data()](size_t lane) {
                    sums[lane] =
                        static_cast<int16_t>(input[lane] + sign * clamp_value(depths[lane]));
                  });
  }
}

void code_alternate_depths(const FieldContext& context, size_t index) {
  code_predicted_values(
      context, index, kFirstValueStream + std::min<size_t>(index, 2),
      [allele = static_cast<uint8_t>(index), totals = context.field.total_depths.data(),
       states = context.calls.states.data(), lows = context.calls.low_alleles.data(),
       highs = context.calls.high_alleles.data()](size_t lane) {
        const int16_t total = clamp_value(totals[lane]);
        const bool is_low = lows[lane] == allele;
        const bool is_high = highs[lane] == allele;
        const bool is_homozygous = is_low & is_high;
        const bool is_present = is_low | is_high;
        const int16_t size = get_octave(total);
        const auto coarse_size = static_cast<int16_t>((size >> 1) + (is_homozygous ? 4 : 0));
        const int16_t other_context = states[lane] == kMissingCall ? int16_t{15} : coarse_size;
        const auto share = static_cast<int16_t>(is_homozygous ? total : total >> 1);
        return Prediction{is_present ? share : int16_t{0},
                          is_low != is_high ? static_cast<int16_t>(8 + size) : other_context};
      });
}

}  // namespace

void code_generic_values(const FieldContext& context) {
  for (size_t index = 0; index < context.field.values.size(); ++index) {
    code_along_genome(context, index,
                      kFirstValueStream + std::min<size_t>(index, kValueStreamCount - 1),
                      context.field.values[index].data());
  }
}

void code_allele_depths(const FieldContext& context) {
  FieldPlanes& field = context.field;

  field.total_depths = context.grid.allocate_plane<int16_t>(field.row_counts[0]);
  int16_t* totals = field.total_depths.data();
  int16_t* reference_depths = field.values[0].data();
  if (context.coder.is_encoding()) add_alternate_depths(context, reference_depths, 1, totals);
  code_along_genome(context, 0, kFirstValueStream, totals);
  for (size_t index = 1; index < field.values.size(); ++index)
    code_alternate_depths(context, index);
  if (context.coder.is_decoding()) add_alternate_depths(context, totals, -1, reference_depths);
}

void code_depths(const FieldContext& context) {
  if (context.source == nullptr || context.field.values.size() > 1)
    return code_generic_values(context);
  code_predicted_values(context, 0, kFirstValueStream + kValueStreamCount,
                        [totals = context.source->total_depths.data(),
                         states = context.calls.states.data()](size_t lane) {
                          const int16_t total = totals[lane];
                          const int16_t size = total < 0 ? 0 : total < 12 ? 4 : total < 40 ? 8 : 12;
                          return Prediction{clamp_value(total),
                                            static_cast<int16_t>(size + states[lane])};
                        });
}

void code_local_alleles(const FieldContext& context) {
  for (size_t index = 0; index < context.field.values.size(); ++index) {
    code_predicted_values(context, index, kFirstValueStream + std::min<size_t>(index, 2),
                          [is_first = index == 0, states = context.calls.states.data(),
                           lows = context.calls.low_alleles.data(),
                           highs = context.calls.high_alleles.data()](size_t lane) {
                            const uint8_t low = lows[lane];
                            const uint8_t high = highs[lane];
                            return Prediction{is_first && low != 0 ? low : high, states[lane]};
                          });
  }
}

}  // namespace fidelis::codec
