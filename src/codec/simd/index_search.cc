#include "codec/simd/index_search.h"

#include "codec/simd/highway_targets.h"

// NOLINTBEGIN(bugprone-suspicious-include)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/simd/index_search.cc"
#include <hwy/foreach_target.h>
// NOLINTEND(bugprone-suspicious-include)

#include "codec/entropy/lane_operations-inl.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {
namespace {

template <typename T>
size_t find_indexes(std::span<const T> elements, ValueMatch match, T value, uint32_t* indexes) {
  const hn::Repartition<T, ByteTag> tag;
  size_t count = 0;
  for (size_t first = 0; first < elements.size(); first += kGroupSize) {
    uint64_t bits = match == ValueMatch::kEqual ? 0 : UINT64_MAX;
#pragma unroll
    for (size_t lane = 0; lane < kGroupSize; lane += hn::MaxLanes(tag)) {
      const auto values = hn::LoadU(tag, elements.data() + first + lane);
      bits ^= get_mask_bits(tag, hn::Eq(values, hn::Set(tag, value))) << lane;
    }
    bits &= get_valid_lanes(first, elements.size());
    list_wide_bit_positions(bits, first, indexes + count);
    count += std::popcount(bits);
  }
  return count;
}

}  // namespace
}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace fidelis::codec {

std::span<const uint32_t> list_indexes(std::span<const int32_t> elements, ValueMatch match,
                                       int32_t value, const Plane<uint32_t>& storage) {
  return {storage.data(),
          FIDELIS_DISPATCH(find_indexes<int32_t>)(elements, match, value, storage.data())};
}

std::span<const uint32_t> list_indexes(std::span<const int16_t> elements, ValueMatch match,
                                       int16_t value, const Plane<uint32_t>& storage) {
  return {storage.data(),
          FIDELIS_DISPATCH(find_indexes<int16_t>)(elements, match, value, storage.data())};
}

}  // namespace fidelis::codec
#endif
