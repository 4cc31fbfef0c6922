#include "codec/packed_sites/bit_packing.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/byte_io.h"
#include "codec/simd/highway_targets.h"

// NOLINTBEGIN(bugprone-suspicious-include)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/packed_sites/bit_packing.cc"
#include <hwy/foreach_target.h>
// NOLINTEND(bugprone-suspicious-include)

#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace fidelis::packed_sites::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

/// The values of a group take a whole number of bytes, and have one byte of a bitmap.
constexpr size_t kGroupSize = 8;
/// What unpacking a group may read, from its first byte on.
constexpr size_t kGroupReadBytes = 40;

void unpack_scalar_groups(const uint8_t* packed, size_t group_count, uint32_t width_bits,
                          uint32_t addend, uint32_t* values) {
  const uint64_t mask = (uint64_t{1} << width_bits) - 1;
#pragma clang loop vectorize(disable) unroll_count(4)
  for (size_t index = 0; index < group_count * kGroupSize; ++index) {
    const size_t bit = index * width_bits;
    values[index] = ((load_unaligned<uint64_t>(packed + (bit / 8)) >> (bit % 8)) & mask) + addend;
  }
}

#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
using GroupTag = hn::FixedTag<uint32_t, kGroupSize>;
using Group = hn::Vec<GroupTag>;

/// By mask: per lane of an expansion its source, or -1; per lane of a compression its source.
template <bool kIsExpansion>
constexpr auto kLaneSources = [] {
  std::array<std::array<int8_t, kGroupSize>, 256> sources{};
  for (unsigned mask = 0; mask < sources.size(); ++mask) {
    sources[mask].fill(kIsExpansion ? -1 : 0);
    for (int8_t lane = 0, rank = 0; lane < int8_t{kGroupSize}; ++lane) {
      if (((mask >> lane) & 1) == 0) continue;
      sources[mask][kIsExpansion ? lane : rank] = kIsExpansion ? rank : lane;
      ++rank;
    }
  }
  return sources;
}();

template <bool kIsExpansion>
HWY_INLINE Group load_lane_sources(uint8_t mask) {
  const hn::RebindToSigned<GroupTag> signed_tag;
  const auto bytes =
      hn::LoadU(hn::Rebind<int8_t, GroupTag>(), kLaneSources<kIsExpansion>[mask].data());
  return hn::BitCast(GroupTag(), hn::PromoteTo(signed_tag, bytes));
}

HWY_INLINE Group permute_lanes(Group lanes, Group sources) {
  return {_mm256_permutevar8x32_epi32(lanes.raw, sources.raw)};
}

HWY_INLINE uint8_t find_zero_lanes(Group lanes) {
  uint8_t mask[sizeof(uint64_t)];
  hn::StoreMaskBits(GroupTag(), hn::Eq(lanes, hn::Zero(GroupTag())), mask);
  return mask[0];
}

void unpack_groups(const uint8_t* packed, size_t group_count, uint32_t width_bits, uint32_t addend,
                   uint32_t* values) {
  // A wider value may span 5 bytes.
  if (width_bits > 26) return unpack_scalar_groups(packed, group_count, width_bits, addend, values);
  const GroupTag tag;
  const hn::Repartition<uint8_t, GroupTag> byte_tag;
  const hn::Half<decltype(byte_tag)> half_tag;
  // Bytes are shuffled only within each half of a vector.
  const uint32_t half_offset = width_bits / 2;
  const Group bits =
      (hn::Iota(tag, 0) * hn::Set(tag, width_bits)) -
      hn::IfThenZeroElse(hn::FirstN(tag, kGroupSize / 2), hn::Set(tag, 8 * half_offset));
  const Group shuffle =
      (hn::ShiftRight<3>(bits) * hn::Set(tag, 0x01010101)) + hn::Set(tag, 0x03020100);
  const Group shifts = bits & hn::Set(tag, 7);
  const Group mask = hn::Set(tag, (1U << width_bits) - 1);
  const Group addends = hn::Set(tag, addend);
#pragma unroll 4
  for (size_t group = 0; group < group_count; ++group, packed += width_bits) {
    const auto bytes = hn::Combine(byte_tag, hn::LoadU(half_tag, packed + half_offset),
                                   hn::LoadU(half_tag, packed));
    const Group words = hn::TableLookupBytes(hn::BitCast(tag, bytes), shuffle);
    hn::StoreU(((words >> shifts) & mask) + addends, tag, values + (group * kGroupSize));
  }
}

void add_high_groups(ByteSpan bitmap, const uint32_t* high_bits, uint32_t shift, uint32_t* values) {
  const GroupTag tag;
  const Group shifts = hn::Set(tag, shift);
#pragma unroll 2
  for (const uint8_t mask : bitmap) {
    const Group sources = load_lane_sources<true>(mask);
    // A shift by 32 or more gives 0, which is what the lanes without a source need.
    const Group added = permute_lanes(hn::LoadU(tag, high_bits), sources)
                        << (shifts | hn::ShiftRight<8>(sources));
    hn::StoreU(hn::LoadU(tag, values) + added, tag, values);
    high_bits += std::popcount(mask);
    values += kGroupSize;
  }
}

uint32_t* split_high_groups(const uint32_t* values, size_t group_count, uint32_t shift,
                            uint8_t* bitmap, uint32_t* high_bits) {
  const GroupTag tag;
  for (size_t group = 0; group < group_count; ++group) {
    const Group high = hn::LoadU(tag, values + (group * kGroupSize)) >> hn::Set(tag, shift);
    const uint8_t mask = bitmap[group] = ~find_zero_lanes(high);
    hn::StoreU(permute_lanes(high, load_lane_sources<false>(mask)), tag, high_bits);
    high_bits += std::popcount(mask);
  }
  return high_bits;
}

/// Returns the number of codes that it has resolved.
size_t resolve_code_groups(std::span<uint32_t> codes, uint32_t& next_index) {
  const GroupTag tag;
  uint32_t index = next_index;
  const size_t count = codes.size() / kGroupSize * kGroupSize;
  for (uint32_t* group = codes.data(); group != codes.data() + count; group += kGroupSize) {
    const Group lanes = hn::LoadU(tag, group);
    const uint8_t mask = find_zero_lanes(lanes);
    // The source of any other lane is -1.
    const Group bases = hn::IfThenElse(hn::Eq(lanes, hn::Zero(tag)), hn::Set(tag, index), lanes);
    hn::StoreU(bases + load_lane_sources<true>(mask), tag, group);
    index += std::popcount(mask);
  }
  next_index = index;
  return count;
}
#else
void unpack_groups(const uint8_t* packed, size_t group_count, uint32_t width_bits, uint32_t addend,
                   uint32_t* values) {
  unpack_scalar_groups(packed, group_count, width_bits, addend, values);
}

void add_high_groups(ByteSpan bitmap, const uint32_t* high_bits, uint32_t shift, uint32_t* values) {
  for (uint8_t mask : bitmap) {
    for (; mask != 0; mask &= mask - 1) values[std::countr_zero(mask)] += *high_bits++ << shift;
    values += kGroupSize;
  }
}

size_t resolve_code_groups(std::span<uint32_t> /*codes*/, uint32_t& /*next_index*/) { return 0; }
#endif

void unpack_values(ByteSpan packed, uint32_t width_bits, uint32_t addend,
                   std::span<uint32_t> values) {
  if (width_bits == 0) {
    for (uint32_t& value : values) value = addend;
    return;
  }
  const size_t direct_count =
      (packed.size() - std::min(packed.size(), kGroupReadBytes)) / width_bits;
  unpack_groups(packed.data(), direct_count, width_bits, addend, values.data());
  // The last groups are read from a copy, after which there is room.
  std::array<uint8_t, 3 * kGroupReadBytes> padded{};
  std::ranges::copy(packed.subspan(direct_count * width_bits), padded.begin());
  const std::span rest = values.subspan(direct_count * kGroupSize);
  unpack_groups(padded.data(), (rest.size() + kGroupSize - 1) / kGroupSize, width_bits, addend,
                rest.data());
}

/// Joins kJoinedCount values before each store, because the stores depend on each other.
template <size_t kJoinedCount>
HWY_INLINE void pack_joined_values(std::span<const uint32_t> values, uint32_t width_bits,
                                   uint8_t* packed) {
  const uint64_t mask = (uint64_t{1} << width_bits) - 1;
  uint64_t word = 0;
  uint32_t bit_count = 0;
  const auto append_bits = [&](uint64_t bits, uint32_t count) HWY_ATTR {
    word |= bits << bit_count;
    bit_count += count;
    store_unaligned(packed, word);
    packed += bit_count / 8;
    word >>= bit_count & ~7U;
    bit_count %= 8;
  };
  size_t index = 0;
  for (; index + kJoinedCount <= values.size(); index += kJoinedCount) {
    uint64_t bits = 0;
    for (size_t lane = 0; lane < kJoinedCount; ++lane)
      bits |= (values[index + lane] & mask) << (lane * width_bits);
    append_bits(bits, kJoinedCount * width_bits);
  }
  for (; index < values.size(); ++index) append_bits(values[index] & mask, width_bits);
}

/// May overwrite 8 more bytes.
void pack_values(std::span<const uint32_t> values, uint32_t width_bits, uint8_t* packed) {
  constexpr uint32_t kMaxJoinedBits = 56;
  if (8 * width_bits <= kMaxJoinedBits) return pack_joined_values<8>(values, width_bits, packed);
  if (4 * width_bits <= kMaxJoinedBits) return pack_joined_values<4>(values, width_bits, packed);
  if (2 * width_bits <= kMaxJoinedBits) return pack_joined_values<2>(values, width_bits, packed);
  pack_joined_values<1>(values, width_bits, packed);
}

size_t split_values(std::span<const uint32_t> values, uint32_t shift, uint8_t* bitmap,
                    uint32_t* high_bits) {
  uint32_t* next = high_bits;
  size_t index = 0;
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
  index = values.size() / kGroupSize * kGroupSize;
  next = split_high_groups(values.data(), index / kGroupSize, shift, bitmap, high_bits);
#endif
  std::fill(bitmap + (index / kGroupSize), bitmap + get_packed_size(values.size(), 1), 0);
  for (; index < values.size(); ++index) {
    *next = values[index] >> shift;
    const uint32_t has_high_bits = *next != 0 ? 1 : 0;
    bitmap[index / kGroupSize] |= has_high_bits << (index % kGroupSize);
    next += has_high_bits;
  }
  return next - high_bits;
}

void write_numbers(std::span<const uint32_t> numbers, uint64_t prefix, uint32_t shift,
                   size_t size_bytes, uint8_t* output) {
  size_t index = 0;
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
  const hn::Repartition<uint64_t, GroupTag> tag;
  const hn::Repartition<uint8_t, GroupTag> byte_tag;
  const hn::Half<decltype(byte_tag)> half_tag;
  // Closes the gap between the two words of each half.
  const auto offsets = hn::Iota(byte_tag, 0) & hn::Set(byte_tag, 15);
  const auto shuffle = offsets + hn::IfThenZeroElse(offsets < hn::Set(byte_tag, size_bytes),
                                                    hn::Set(byte_tag, 8 - size_bytes));
#pragma unroll 2
  for (; index + 4 <= numbers.size(); index += 4, output += 4 * size_bytes) {
    const auto words = hn::PromoteTo(tag, hn::LoadU(hn::Half<GroupTag>(), &numbers[index]));
    const auto bytes = hn::TableLookupBytes(
        hn::BitCast(byte_tag, (words << hn::Set(tag, shift)) | hn::Set(tag, prefix)), shuffle);
    hn::StoreU(hn::LowerHalf(bytes), half_tag, output);
    hn::StoreU(hn::UpperHalf(half_tag, bytes), half_tag, output + (2 * size_bytes));
  }
#endif
  for (; index < numbers.size(); ++index, output += size_bytes)
    store_unaligned(output, prefix | (uint64_t{numbers[index]} << shift));
}

uint32_t resolve_all_codes(std::span<uint32_t> codes, uint32_t first_index) {
  uint32_t next_index = first_index;
  for (uint32_t& code : codes.subspan(resolve_code_groups(codes, next_index)))
    code = code == 0 ? next_index++ : code - 1;
  return next_index - first_index;
}

}  // namespace
}  // namespace fidelis::packed_sites::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace fidelis::packed_sites {

using codec::choose_target;

void append_packed_bits(Bytes& output, std::span<const uint32_t> values, uint32_t width_bits) {
  if (width_bits == 0) return;
  const size_t start = output.size();
  const size_t end = start + get_packed_size(values.size(), width_bits);
  output.resize(end + sizeof(uint64_t));
  FIDELIS_DISPATCH(pack_values)(values, width_bits, &output[start]);
  output.resize(end);
}

void unpack_bits(ByteSpan packed, uint32_t width_bits, uint32_t addend,
                 std::span<uint32_t> values) {
  FIDELIS_DISPATCH(unpack_values)(packed, width_bits, addend, values);
}

void gather_bits(ByteSpan packed, uint32_t width_bits, uint32_t addend,
                 std::span<const uint32_t> indexes, uint32_t* values) {
  if (width_bits == 0) return unpack_bits(packed, 0, addend, {values, indexes.size()});
  std::array<uint8_t, sizeof(uint64_t)> padded{};
  if (packed.size() < padded.size()) {
    std::ranges::copy(packed, padded.begin());
    packed = padded;
  }
  const uint64_t mask = (uint64_t{1} << width_bits) - 1;
  const size_t last_offset = packed.size() - sizeof(uint64_t);
  for (const size_t index : indexes) {
    const size_t bit = index * width_bits;
    const size_t offset = std::min(bit / 8, last_offset);
    *values++ =
        ((load_unaligned<uint64_t>(&packed[offset]) >> (bit - (8 * offset))) & mask) + addend;
  }
}

void add_high_bits(ByteSpan bitmap, const uint32_t* high_bits, uint32_t shift, uint32_t* values) {
  FIDELIS_DISPATCH(add_high_groups)(bitmap, high_bits, shift, values);
}

size_t split_high_bits(std::span<const uint32_t> values, uint32_t shift, uint8_t* bitmap,
                       uint32_t* high_bits) {
  return FIDELIS_DISPATCH(split_values)(values, shift, bitmap, high_bits);
}

uint32_t resolve_codes(std::span<uint32_t> codes, uint32_t first_index) {
  return FIDELIS_DISPATCH(resolve_all_codes)(codes, first_index);
}

void write_prefixed_numbers(std::span<const uint32_t> numbers, uint64_t prefix, uint32_t shift,
                            size_t size_bytes, uint8_t* output) {
  FIDELIS_DISPATCH(write_numbers)(numbers, prefix, shift, size_bytes, output);
}

}  // namespace fidelis::packed_sites
#endif
