#include "codec/field/call_planes.h"

#include "codec/field/genotype_word.h"

namespace fidelis::codec {
namespace {

CallPlanes allocate_calls(const Grid& grid, uint32_t row_count) {
  return {grid.allocate_plane<uint8_t>(row_count), grid.allocate_plane<uint8_t>(row_count),
          grid.allocate_plane<uint8_t>(row_count)};
}

}  // namespace

CallPlanes summarize_calls(const Grid& grid, uint32_t row_count, const FieldPlanes* genotypes) {
  CallPlanes calls = allocate_calls(grid, row_count);
  if (genotypes == nullptr) {
    std::fill_n(calls.states.data(), grid.get_lane_count(row_count), kMissingCall);
    std::fill_n(calls.low_alleles.data(), grid.get_lane_count(row_count), 0);
    std::fill_n(calls.high_alleles.data(), grid.get_lane_count(row_count), 0);
    return calls;
  }
  for_each_cell(
      grid, row_count,
      [words = genotypes->values[0].data(), states = calls.states.data(),
       lows = calls.low_alleles.data(),
       highs = calls.high_alleles.data()](size_t lane, int16_t ploidy) {
        const uint16_t word = words[lane];
        const bool is_haploid = word >> 8 == kEndOfVectorByte;
        const uint16_t first = ((word & 0xff) >> 1) - 1;
        const uint16_t second = is_haploid ? first : (word >> 9) - 1;
        const uint16_t high = std::max(first, second);
        const bool is_missing = (high >= 63) | (ploidy == 0);
        const uint8_t state = is_haploid  ? kHaploidCall
                              : high != 0 ? kAlternateCall
                                          : kReferenceCall;
        states[lane] = is_missing ? uint8_t{kMissingCall} : state;
        lows[lane] = is_missing ? 0 : std::min(first, second);
        highs[lane] = is_missing ? 0 : high;
      },
      genotypes->numeric_counts.data());
  return calls;
}

CallPlanes localize_calls(const Grid& grid, uint32_t row_count, const CallPlanes& calls) {
  CallPlanes local = allocate_calls(grid, row_count);
  std::copy_n(calls.states.data(), grid.get_lane_count(row_count), local.states.data());
  for_each_lane(grid, row_count,
                [lows = calls.low_alleles.data(), highs = calls.high_alleles.data(),
                 local_lows = local.low_alleles.data(),
                 local_highs = local.high_alleles.data()](size_t lane) {
                  local_lows[lane] = lows[lane] != 0;
                  local_highs[lane] = (lows[lane] != 0) + (highs[lane] != lows[lane]);
                });
  return local;
}

}  // namespace fidelis::codec
