#include "codec/simd/row_search.h"

#include "codec/simd/highway_targets.h"

// NOLINTBEGIN(bugprone-suspicious-include)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/simd/row_search.cc"
#include <hwy/foreach_target.h>
// NOLINTEND(bugprone-suspicious-include)

#include "codec/entropy/lane_operations-inl.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {
namespace {

size_t find_rows(std::span<const int32_t> column, RowMatch match, int32_t value, uint32_t* rows) {
  const hn::RebindToSigned<IntegerTag> tag;
  size_t count = 0;
  for (size_t first = 0; first < column.size(); first += kGroupSize) {
    uint64_t bits = match == RowMatch::kEqual ? 0 : UINT64_MAX;
#pragma unroll
    for (size_t lane = 0; lane < kGroupSize; lane += kIntegerLaneCount) {
      const auto values = hn::LoadU(tag, column.data() + first + lane);
      bits ^= get_mask_bits(tag, hn::Eq(values, hn::Set(tag, value))) << lane;
    }
    bits &= get_valid_lanes(first, column.size());
    list_wide_bit_positions(bits, first, rows + count);
    count += std::popcount(bits);
  }
  return count;
}

}  // namespace
}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace fidelis::codec {

std::span<const uint32_t> list_rows(std::span<const int32_t> column, RowMatch match, int32_t value,
                                    const Plane<uint32_t>& storage) {
  return {storage.data(), FIDELIS_DISPATCH(find_rows)(column, match, value, storage.data())};
}

}  // namespace fidelis::codec
#endif
