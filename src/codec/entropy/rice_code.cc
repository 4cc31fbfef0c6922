#include "codec/entropy/rice_code.h"

#include "codec/simd/highway_targets.h"
#include "codec/simd/plane.h"

// NOLINTBEGIN(bugprone-suspicious-include)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/entropy/rice_code.cc"
#include <hwy/foreach_target.h>
// NOLINTEND(bugprone-suspicious-include)

#include "codec/entropy/lane_operations-inl.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {
namespace {

void write_values(std::span<const uint32_t> values, unsigned low_bit_count, BitWriter& writer) {
  size_t bit_count = values.size() * (low_bit_count + 1);
  for (const uint32_t value : values) bit_count += value >> low_bit_count;
  BitCursor cursor = writer.open_cursor(bit_count);
  for (const uint32_t value : values) {
    uint32_t quotient = value >> low_bit_count;
    constexpr unsigned kStep = BitCursor::kMaxShortBitCount;
    for (; quotient >= kStep; quotient -= kStep) [[unlikely]]
      cursor.write_short_bits(0, kStep);
    cursor.write_short_bits(uint64_t{1} << quotient, quotient + 1);
  }
  const uint64_t mask = get_low_mask(low_bit_count);
  const size_t paired_count = values.size() & ~size_t{1};
  for (size_t index = 0; index < paired_count && low_bit_count != 0; index += 2) {
    cursor.write_bits((values[index] & mask) | (values[index + 1] & mask) << low_bit_count,
                      low_bit_count * 2);
  }
  if (paired_count != values.size()) cursor.write_bits(values.back() & mask, low_bit_count);
  writer.close_cursor(cursor);
}

/// Writes the positions of the next `count` set bits, relative to the reader's.
HWY_INLINE void read_terminators(BitReader& reader, size_t count, uint32_t* terminators) {
  const uint8_t* bytes = reader.get_bytes();
  const size_t start = reader.get_position();
  const size_t bit_count = std::min<size_t>(reader.get_end_position() - start, INT32_MAX);
  size_t found_count = 0;
  for (size_t offset = 0; offset <= bit_count && found_count < count; offset += 64) {
    const uint64_t bits = load_bits(bytes, start + offset);
    list_wide_bit_positions(bits, offset, terminators + found_count);
    found_count += std::popcount(bits);
  }
  if (found_count < count) return reader.set_failed();
  reader.set_position(start + terminators[count - 1] + 1);
}

/// Unpacks fields of `bit_count` bits into lanes of type `T`, a 64-bit word of lanes at a time.
template <typename T>
HWY_INLINE void unpack_fields(const uint8_t* bytes, size_t position, unsigned bit_count,
                              size_t count, T* fields) {
  constexpr size_t kStep = 8 / sizeof(T);
  const uint64_t mask = get_low_mask(bit_count) * (UINT64_MAX / std::numeric_limits<T>::max());
  for (size_t index = 0; index < count; index += kStep, position += kStep * bit_count) {
    store_unaligned(reinterpret_cast<uint8_t*>(fields + index),
                    deposit_bits(load_bits(bytes, position), mask));
  }
}

template <typename LowBits>
HWY_INLINE void read_values_as(BitReader& reader, unsigned low_bit_count, size_t count,
                               uint32_t* values) {
  const Plane<uint32_t> terminators(count + 1);
  const Plane<LowBits> low_bits(count);
  terminators[0] = UINT32_MAX;
  read_terminators(reader, count, &terminators[1]);
  const size_t position = reader.get_position();
  reader.set_position(position + count * low_bit_count);
  if (reader.has_failed()) return std::fill(values, values + count, 0);
  unpack_fields(reader.get_bytes(), position, low_bit_count, count, low_bits.data());
  visit_lanes(round_up(count, kWordLoop),
              [=, terminators = terminators.data(), low_bits = low_bits.data()](size_t index) {
                values[index] = (terminators[index + 1] - terminators[index] - 1) << low_bit_count |
                                low_bits[index];
              });
}

void read_values(BitReader& reader, unsigned low_bit_count, std::span<uint32_t> values) {
  if (values.empty()) return;
  if (low_bit_count <= 8)
    return read_values_as<uint8_t>(reader, low_bit_count, values.size(), values.data());
  read_values_as<uint32_t>(reader, low_bit_count, values.size(), values.data());
}

#if FIDELIS_HAS_AVX512
using SumTag = hn::Full512<uint32_t>;
#else
using SumTag = hn::Full128<uint32_t>;
#endif

/// Returns `carry` plus the inclusive prefix sums of `values`, and sets `carry` to the last.
HWY_INLINE hn::Vec<SumTag> sum_prefixes(hn::Vec<SumTag> values, hn::Vec<SumTag>& carry) {
#if FIDELIS_HAS_AVX512
  const __m512i zero = _mm512_setzero_si512();
  values = values + hn::Vec<SumTag>{_mm512_alignr_epi32(values.raw, zero, 15)};
  values = values + hn::Vec<SumTag>{_mm512_alignr_epi32(values.raw, zero, 14)};
  values = values + hn::Vec<SumTag>{_mm512_alignr_epi32(values.raw, zero, 12)};
  values = values + hn::Vec<SumTag>{_mm512_alignr_epi32(values.raw, zero, 8)};
  const hn::Vec<SumTag> total{_mm512_permutexvar_epi32(_mm512_set1_epi32(15), values.raw)};
#else
  values = values + hn::ShiftLeftLanes<1>(SumTag(), values);
  values = values + hn::ShiftLeftLanes<2>(SumTag(), values);
  const auto total = hn::Broadcast<3>(values);
#endif
  values = values + carry;
  carry = carry + total;
  return values;
}

/// Replaces `gaps` with positions, and returns the last one plus 1, free of overflow.
uint64_t accumulate_gaps(std::span<uint32_t> gaps) {
  uint64_t end = gaps.size();
  for (const uint32_t gap : gaps) end += gap;
  const SumTag tag;
  auto carry = hn::Set(tag, UINT32_MAX);
  for (size_t index = 0; index < gaps.size(); index += hn::MaxLanes(tag)) {
    hn::StoreU(sum_prefixes(hn::LoadU(tag, &gaps[index]) + hn::Set(tag, 1), carry), tag,
               &gaps[index]);
  }
  return end;
}

}  // namespace
}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace fidelis::codec {

void write_rice_array(std::span<const uint32_t> values, unsigned low_bit_count, BitWriter& writer) {
  FIDELIS_DISPATCH(write_values)(values, low_bit_count, writer);
}

void read_rice_array(BitReader& reader, unsigned low_bit_count, std::span<uint32_t> values) {
  FIDELIS_DISPATCH(read_values)(reader, low_bit_count, values);
}

void write_rice_positions(std::span<uint32_t> positions, unsigned low_bit_count,
                          BitWriter& writer) {
  for (size_t index = positions.size(); index > 1; --index)
    positions[index - 1] -= positions[index - 2] + 1;
  write_rice_array(positions, low_bit_count, writer);
}

bool read_rice_positions(BitReader& reader, unsigned low_bit_count, size_t limit,
                         std::span<uint32_t> positions) {
  read_rice_array(reader, low_bit_count, positions);
  if (FIDELIS_DISPATCH(accumulate_gaps)(positions) > limit) reader.set_failed();
  return !reader.has_failed();
}

PositionList read_position_list(BitReader& reader, unsigned low_bit_count, size_t limit) {
  const size_t count = reader.read_gamma();
  if (count > limit) reader.set_failed();
  if (count == 0 || reader.has_failed()) return {};
  PositionList list{Plane<uint32_t>(count), count};
  if (!read_rice_positions(reader, low_bit_count, limit, {list.positions.data(), count})) return {};
  return list;
}

}  // namespace fidelis::codec
#endif
