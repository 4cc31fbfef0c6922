#include "codec/field/genome_predictor.h"
#include "codec/field/predictors.h"

namespace fidelis::codec {
namespace {

/// Adds `sign` times the ALT depths to `sums`. A sentinel counts as 0, and stays one in `sums`.
void add_alternate_depths(const FieldContext& context, int16_t sign, int16_t* sums) {
  const FieldPlanes& field = context.field;
  for (size_t index = 1; index < field.values.size(); ++index) {
    for_each_lane(context.grid, field.row_counts[index],
                  [=, depths = field.values[index].data()](size_t lane) {
                    sums[lane] =
                        static_cast<int16_t>(sums[lane] + sign * clamp_value(depths[lane]));
                  });
  }
}

void code_alternate_depths(const FieldContext& context, size_t index) {
  code_predicted_values(
      context, index, kFirstValueStream + std::min<size_t>(index, 2),
      [allele = static_cast<uint8_t>(index), totals = context.field.total_depths.data(),
       states = context.calls.states.data(), lows = context.calls.low_alleles.data(),
       highs = context.calls.high_alleles.data()](size_t /*row*/, size_t lane) {
        const int16_t total = clamp_value(totals[lane]);
        const bool is_low = lows[lane] == allele;
        const bool is_high = highs[lane] == allele;
        const uint8_t size = quantize_value<4, 8, 16, 32, 64>(total);
        const uint8_t coarse_size = size >> 1;
        const uint8_t absent_context = states[lane] == kMissingCall ? 3 : coarse_size;
        const auto present_context =
            static_cast<uint8_t>((is_low & is_high) ? 4 + coarse_size : 8 + size);
        const auto share = static_cast<int16_t>((is_low & is_high) ? total : total >> 1);
        const bool is_present = is_low | is_high;
        return Prediction{is_present ? share : int16_t{0},
                          is_present ? present_context : absent_context};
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
  const size_t lane_count = context.grid.get_lane_count(field.row_counts[0]);
  field.total_depths = context.grid.allocate_plane<int16_t>(field.row_counts[0]);
  int16_t* totals = field.total_depths.data();
  int16_t* reference_depths = field.values[0].data();
  if (context.coder.is_encoding()) {
    std::copy_n(reference_depths, lane_count, totals);
    add_alternate_depths(context, 1, totals);
  }
  code_along_genome(context, 0, kFirstValueStream, totals);
  for (size_t index = 1; index < field.values.size(); ++index)
    code_alternate_depths(context, index);
  if (context.coder.is_decoding()) {
    std::copy_n(totals, lane_count, reference_depths);
    add_alternate_depths(context, -1, reference_depths);
  }
}

void code_depths(const FieldContext& context) {
  if (context.source == nullptr || context.field.values.size() > 1)
    return code_generic_values(context);
  code_predicted_values(context, 0, kFirstValueStream + kValueStreamCount,
                        [totals = context.source->total_depths.data(),
                         states = context.calls.states.data()](size_t /*row*/, size_t lane) {
                          const int16_t total = totals[lane];
                          const uint8_t size = quantize_value<0, 12, 40>(total);
                          return Prediction{clamp_value(total),
                                            static_cast<uint8_t>(size * 4 + states[lane])};
                        });
}

void code_local_alleles(const FieldContext& context) {
  for (size_t index = 0; index < context.field.values.size(); ++index) {
    code_predicted_values(context, index, kFirstValueStream + std::min<size_t>(index, 2),
                          [is_first = index == 0, states = context.calls.states.data(),
                           lows = context.calls.low_alleles.data(),
                           highs = context.calls.high_alleles.data()](size_t /*row*/, size_t lane) {
                            const uint8_t low = lows[lane];
                            const uint8_t high = highs[lane];
                            return Prediction{is_first && low != 0 ? low : high, states[lane]};
                          });
  }
}

}  // namespace fidelis::codec
