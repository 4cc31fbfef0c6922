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
    if (quotient >= BitCursor::kMaxShortBitCount) [[unlikely]]
      cursor.write_zeros(std::exchange(quotient, 0));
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
  const size_t bit_count = std::min<size_t>(reader.get_remaining_bit_count(), INT32_MAX);
  for (size_t offset = 0; offset <= bit_count; offset += 64) {
    const uint64_t bits = load_bits(bytes, start + offset);
    list_wide_bit_positions(bits, offset, terminators);
    const size_t found_count = std::popcount(bits);
    if (found_count >= count) return reader.set_position(start + offset + find_end(bits, count));
    terminators += found_count;
    count -= found_count;
  }
  reader.set_failed();
}

/// Unpacks consecutive fields of equal width, a vector at a time.
class FieldReader {
 public:
  HWY_INLINE FieldReader(const uint8_t* bytes, size_t position, unsigned bit_count)
      : bytes_(bytes), position_(position), bit_count_(bit_count) {
    const auto starts = hn::Iota(IntegerTag(), 0) * hn::Set(IntegerTag(), bit_count) +
                        hn::Set(IntegerTag(), position % 8);
    selectors_ = hn::ShiftRight<3>(starts) * hn::Set(IntegerTag(), 0x01010101) +
                 hn::Set(IntegerTag(), 0x03020100);
    shifts_ = starts & hn::Set(IntegerTag(), 7);
    masks_ = hn::Set(IntegerTag(), get_low_mask(bit_count));
  }

  HWY_INLINE Integers read_fields() {
    const size_t position = std::exchange(position_, position_ + kIntegerLaneCount * bit_count_);
#if FIDELIS_HAS_BMI2
    // A vector of fields is whole bytes, so the selectors and the shifts stay the same.
    constexpr unsigned kMaxShuffledBitCount = 15;
    if (bit_count_ <= kMaxShuffledBitCount) [[likely]] {
#if FIDELIS_HAS_AVX512
      const Integers fields{
          _mm512_permutexvar_epi8(selectors_.raw, _mm512_loadu_si512(bytes_ + position / 8))};
#else
      const Integers fields = hn::TableLookupBytes(
          hn::BitCast(IntegerTag(), hn::LoadDup128(ByteTag(), bytes_ + position / 8)), selectors_);
#endif
      return (fields >> shifts_) & masks_;
    }
#endif
    HWY_ALIGN uint32_t fields[kIntegerLaneCount];
    for (size_t lane = 0; lane < kIntegerLaneCount; ++lane)
      fields[lane] = load_bits(bytes_, position + lane * bit_count_);
    return hn::Load(IntegerTag(), fields) & masks_;
  }

 private:
  Integers selectors_;
  Integers shifts_;
  Integers masks_;
  const uint8_t* bytes_;
  size_t position_;
  unsigned bit_count_;
};

/// Replaces each vector of `output` with `convert(terminators, low_bits)`. A terminator is the
/// position of the bit that ends a quotient. Fills `output` with zeros if the bits end early.
template <typename Converter>
HWY_INLINE void read_array(BitReader& reader, unsigned low_bit_count, std::span<uint32_t> output,
                           Converter convert) {
  read_terminators(reader, output.size(), output.data());
  FieldReader fields(reader.get_bytes(), reader.get_position(), low_bit_count);
  reader.set_position(reader.get_position() + output.size() * low_bit_count);
  if (reader.has_failed()) return std::fill(output.begin(), output.end(), 0);
  for (size_t index = 0; index < output.size(); index += kIntegerLaneCount) {
    uint32_t* lanes = output.data() + index;
    hn::StoreU(convert(hn::LoadU(IntegerTag(), lanes), fields.read_fields()), IntegerTag(), lanes);
  }
}

/// Moves the lanes up by one, and takes the first from the last of `previous`.
HWY_INLINE Integers shift_in_lane(Integers values, Integers previous) {
#if FIDELIS_HAS_AVX512
  return {_mm512_alignr_epi32(values.raw, previous.raw, 15)};
#elif FIDELIS_HAS_BMI2
  return hn::CombineShiftRightBytes<12>(IntegerTag(), values,
                                        hn::ConcatLowerUpper(IntegerTag(), values, previous));
#else
  return hn::CombineShiftRightBytes<12>(IntegerTag(), values, previous);
#endif
}

void read_values(BitReader& reader, unsigned low_bit_count, std::span<uint32_t> values) {
  if (values.empty()) return;
  Integers previous = hn::Set(IntegerTag(), UINT32_MAX);
  read_array(reader, low_bit_count, values, [&](Integers terminators, Integers low_bits) HWY_ATTR {
    const Integers quotients = terminators + hn::Not(shift_in_lane(terminators, previous));
    previous = terminators;
    return hn::ShiftLeftSame(quotients, static_cast<int>(low_bit_count)) | low_bits;
  });
}

/// Returns `carry` plus the inclusive prefix sums of `values`, and sets `carry` to the last.
HWY_INLINE Integers sum_prefixes(Integers values, Integers& carry) {
#if FIDELIS_HAS_AVX512
  const __m512i zero = _mm512_setzero_si512();
  values = values + Integers{_mm512_alignr_epi32(values.raw, zero, 15)};
  values = values + Integers{_mm512_alignr_epi32(values.raw, zero, 14)};
  values = values + Integers{_mm512_alignr_epi32(values.raw, zero, 12)};
  values = values + Integers{_mm512_alignr_epi32(values.raw, zero, 8)};
  const Integers total{_mm512_permutexvar_epi32(_mm512_set1_epi32(15), values.raw)};
#else
  const IntegerTag tag;
  values = values + hn::ShiftLeftLanes<1>(tag, values);
  values = values + hn::ShiftLeftLanes<2>(tag, values);
  Integers total = hn::Broadcast<3>(values);
#if FIDELIS_HAS_BMI2
  values = values + hn::ConcatLowerLower(tag, total, hn::Zero(tag));
  total = total + hn::SwapAdjacentBlocks(total);
#endif
#endif
  values = values + carry;
  carry = carry + total;
  return values;
}

// The terminators are already the prefix sums of the quotients, plus their indexes.
void read_positions(BitReader& reader, unsigned low_bit_count, size_t limit,
                    std::span<uint32_t> positions) {
  const IntegerTag tag;
  const Integers max_positions = hn::Set(tag, limit - 1);
  Integers indexes = hn::Iota(tag, 0);
  Integers carry = hn::Zero(tag);
  HWY_ALIGN uint32_t last_sums[kIntegerLaneCount] = {};
  read_array(reader, low_bit_count, positions,
             [&](Integers terminators, Integers low_bits) HWY_ATTR {
               const Integers sums =
                   hn::ShiftLeftSame(terminators - indexes, static_cast<int>(low_bit_count)) +
                   sum_prefixes(low_bits, carry) + indexes;
               indexes = indexes + hn::Set(tag, kIntegerLaneCount);
               hn::Store(sums, tag, last_sums);
               // Corrupt sums can wrap around, so the last one does not bound the others.
               return hn::Min(sums, max_positions);
             });
  if (last_sums[(positions.size() - 1) % kIntegerLaneCount] >= limit) reader.set_failed();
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
  if (!positions.empty()) FIDELIS_DISPATCH(read_positions)(reader, low_bit_count, limit, positions);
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
