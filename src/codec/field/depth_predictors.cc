#include "codec/field/genome_predictor.h"
#include "codec/field/numeric_rows.h"
#include "codec/field/predictors.h"
#include "codec/simd/highway_targets.h"

// NOLINTBEGIN(bugprone-suspicious-include)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/field/depth_predictors.cc"
#include <hwy/foreach_target.h>
// NOLINTEND(bugprone-suspicious-include)

#include "codec/field/prediction-inl.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {
namespace {

/// Sets `sums` to `input` plus `kSign` times the ALT depths, among which a sentinel counts as 0.
template <int16_t kSign>
HWY_INLINE void add_alternate_depths(const Grid& grid, const FieldPlanes& field,
                                     const int16_t* input, int16_t* sums) {
  const SourcePlane first_depths(grid, field, 1, field.row_counts[0]);
  for_each_vector(
      grid, field.row_counts[0],
      [=, first_depths = first_depths.data(),
       later_depths = LaterPlanes(grid, field, 2)](size_t lane) HWY_ATTR {
        Values depths = clamp_values(load_values(first_depths + lane));
        later_depths.visit_values(lane, [&](size_t /*allele*/, Values values)
                                            HWY_ATTR { depths = depths + clamp_values(values); });
        store_values(load_values(input + lane) + depths * set_values(kSign), sums + lane);
      });
}

void code_alternate_depths(const FieldContext& context, size_t index) {
  code_predicted_values(
      context, index, kFirstValueStream + std::min<size_t>(index, 2),
      [index, totals = context.field.total_depths,
       call_reader = CallReader(context.calls)](size_t lane) HWY_ATTR {
        const Calls calls = call_reader.load_calls(lane);
        const Values total = clamp_values(load_values(totals + lane));
        const ByteMask is_low = find_bytes(calls.low_alleles, index);
        const ByteMask is_high = find_bytes(calls.high_alleles, index);
        const ByteMask is_heterozygous = hn::Xor(is_low, is_high);
        const ByteVector size = get_octaves(narrow_values(total));
        const ByteVector other_contexts =
            hn::IfThenElse(find_bytes(calls.states, kMissingCall), set_bytes(15),
                           hn::ShiftRight<1>(size) + hn::IfThenElseZero(is_low, set_bytes(4)));
        return Predictions{
            select_values(is_heterozygous, shift_right<1>(total), keep_values(is_low, total)),
            hn::IfThenElse(is_heterozygous, size + set_bytes(8), other_contexts)};
      });
}

int16_t* allocate_totals(const Grid& grid, FieldPlanes& field) {
  field.total_depth_storage = grid.allocate_plane<int16_t>(field.row_counts[0]);
  field.total_depths = field.total_depth_storage.data();
  return field.total_depth_storage.data();
}

int16_t* compute_totals(const Grid& grid, FieldPlanes& field) {
  int16_t* totals = allocate_totals(grid, field);
  add_alternate_depths<1>(grid, field, field.values[0].data(), totals);
  return totals;
}

void code_allele_depth_planes(const FieldContext& context) {
  FieldPlanes& field = context.field;
  int16_t* totals =
      (context.coder.is_encoding() ? compute_totals : allocate_totals)(context.grid, field);
  code_along_genome(context, 0, kFirstValueStream, totals, compute_totals);
  for (size_t index = 1; index < field.values.size(); ++index)
    code_alternate_depths(context, index);
  if (context.coder.is_encoding()) return;
  pad_value_planes(context.grid, field);
  add_alternate_depths<-1>(context.grid, field, totals, field.values[0].data());
}

void code_depth_plane(const FieldContext& context) {
  code_predicted_values(
      context, 0, kFirstValueStream + kValueStreamCount,
      [totals = context.source->total_depths, states = context.calls.states.data()](size_t lane)
          HWY_ATTR {
            const Values total = load_values(totals + lane);
            ByteVector contexts = load_bytes(states + lane);
#pragma unroll
            for (const int8_t limit : {-1, 11, 39}) {
              contexts = hn::IfThenElse(find_greater_bytes(narrow_values(total), limit),
                                        contexts + set_bytes(4), contexts);
            }
            return Predictions{clamp_values(total), contexts};
          });
}

void code_local_allele_planes(const FieldContext& context) {
  for (size_t index = 0; index < context.field.values.size(); ++index) {
    code_predicted_values(
        context, index, kFirstValueStream + std::min<size_t>(index, 2),
        [index, call_reader = CallReader(context.calls)](size_t lane) HWY_ATTR {
          const Calls calls = call_reader.load_calls(lane);
          const ByteVector first_alternates = hn::IfThenElse(find_bytes(calls.low_alleles, 0),
                                                             calls.high_alleles, calls.low_alleles);
          return Predictions{widen_bytes(index == 0 ? first_alternates : calls.high_alleles),
                             calls.states};
        });
  }
}

}  // namespace
}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace fidelis::codec {

void code_generic_values(const FieldContext& context) {
  for (size_t index = 0; index < context.field.values.size(); ++index) {
    code_along_genome(context, index,
                      kFirstValueStream + std::min<size_t>(index, kValueStreamCount - 1),
                      context.field.values[index].data());
  }
}

void code_allele_depths(const FieldContext& context) {
  FIDELIS_DISPATCH(code_allele_depth_planes)(context);
}

void code_depths(const FieldContext& context) {
  if (context.source == nullptr || context.field.values.size() > 1)
    return code_generic_values(context);
  FIDELIS_DISPATCH(code_depth_plane)(context);
}

void code_local_alleles(const FieldContext& context) {
  FIDELIS_DISPATCH(code_local_allele_planes)(context);
}

}  // namespace fidelis::codec
#endif
