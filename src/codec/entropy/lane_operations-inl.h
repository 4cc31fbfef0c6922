// Operations on groups of 64 lanes with one mask bit per lane. Included once per Highway target.
#if defined(FIDELIS_LANE_OPERATIONS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef FIDELIS_LANE_OPERATIONS_INL_H
#undef FIDELIS_LANE_OPERATIONS_INL_H
#else
#define FIDELIS_LANE_OPERATIONS_INL_H
#endif

#include <hwy/highway.h>

#include "codec/entropy/symbol_model.h"

// Highway 1.0.3 has no bit deposit, lane expansion or wide byte permutation.
#undef FIDELIS_HAS_BMI2
#undef FIDELIS_HAS_AVX512
#define FIDELIS_HAS_BMI2 (HWY_TARGET == HWY_AVX2 || HWY_TARGET == HWY_AVX3_DL)
#define FIDELIS_HAS_AVX512 (HWY_TARGET == HWY_AVX3_DL)

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kGroupSize = 64;
using ByteTag = hn::CappedTag<uint8_t, kGroupSize>;
constexpr size_t kByteLaneCount = hn::MaxLanes(ByteTag());
using ByteVector = hn::Vec<ByteTag>;
using ByteMask = hn::Mask<ByteTag>;
using WordTag = hn::Repartition<uint16_t, ByteTag>;
using Words = hn::Vec<WordTag>;
constexpr size_t kWordLaneCount = kByteLaneCount / 2;
using IntegerTag = hn::Repartition<uint32_t, ByteTag>;
using Integers = hn::Vec<IntegerTag>;
constexpr size_t kIntegerLaneCount = kByteLaneCount / 4;

HWY_INLINE Words widen_half(hn::Vec<ByteTag> bytes, size_t half) {
  const hn::Half<ByteTag> tag;
  return hn::PromoteTo(WordTag(),
                       half == 0 ? hn::LowerHalf(tag, bytes) : hn::UpperHalf(tag, bytes));
}

using WordPair = std::array<Words, 2>;

HWY_INLINE WordPair load_words(const int16_t* lanes) {
  const auto* words = reinterpret_cast<const uint16_t*>(lanes);
  return {hn::LoadU(WordTag(), words), hn::LoadU(WordTag(), words + kWordLaneCount)};
}

HWY_INLINE void store_words(WordPair pair, int16_t* lanes) {
  auto* words = reinterpret_cast<uint16_t*>(lanes);
  hn::StoreU(pair[0], WordTag(), words);
  hn::StoreU(pair[1], WordTag(), words + kWordLaneCount);
}

/// Returns the words that have these bytes, in the order of the lanes.
HWY_INLINE WordPair join_bytes(ByteVector low_bytes, ByteVector high_bytes) {
#if FIDELIS_HAS_AVX512
  const Words selectors =
      hn::Iota(WordTag(), 0) * hn::Set(WordTag(), 0x0101) + hn::Set(WordTag(), 0x4000);
  const Words upper_selectors = selectors + hn::Set(WordTag(), 0x2020);
  return {Words{_mm512_permutex2var_epi8(low_bytes.raw, selectors.raw, high_bytes.raw)},
          Words{_mm512_permutex2var_epi8(low_bytes.raw, upper_selectors.raw, high_bytes.raw)}};
#else
  const Words lower = hn::ZipLower(WordTag(), low_bytes, high_bytes);
  const Words upper = hn::ZipUpper(WordTag(), low_bytes, high_bytes);
#if FIDELIS_HAS_BMI2
  return {hn::ConcatLowerLower(WordTag(), upper, lower),
          hn::ConcatUpperUpper(WordTag(), upper, lower)};
#else
  return {lower, upper};
#endif
#endif
}

/// Moves the low bits of `bits` to the set positions of `mask`.
HWY_INLINE uint64_t deposit_bits(uint64_t bits, uint64_t mask) {
#if FIDELIS_HAS_BMI2
  return _pdep_u64(bits, mask);
#else
  uint64_t result = 0;
  for (; mask != 0 && bits != 0; mask &= mask - 1, bits >>= 1) {
    result |= mask & (0 - mask) & (0 - (bits & 1));
  }
  return result;
#endif
}

/// The inverse of deposit_bits().
HWY_INLINE uint64_t extract_bits(uint64_t bits, uint64_t mask) {
#if FIDELIS_HAS_BMI2
  return _pext_u64(bits, mask);
#else
  uint64_t result = 0;
  for (bits &= mask; bits != 0; bits &= bits - 1) {
    result |= uint64_t{1} << std::popcount(mask & (bits - 1) & ~bits);
  }
  return result;
#endif
}

/// Returns the position after the lowest `count` set bits of `bits`. `count` is positive.
HWY_INLINE unsigned find_end(uint64_t bits, size_t count) {
  return std::countr_zero(deposit_bits(uint64_t{1} << (count - 1), bits)) + 1;
}

template <typename Tag>
HWY_INLINE uint64_t get_mask_bits(Tag tag, hn::Mask<Tag> mask) {
  uint64_t bits = 0;
  hn::StoreMaskBits(tag, mask, reinterpret_cast<uint8_t*>(&bits));
  return bits;
}

/// The lanes are the low bits of `bits`.
HWY_INLINE ByteMask make_mask(uint64_t bits) {
  return hn::LoadMaskBits(ByteTag(), reinterpret_cast<const uint8_t*>(&bits));
}

/// Highway compares `count` as a signed byte, so it has to be limited.
HWY_INLINE ByteMask mask_first_lanes(size_t count) {
  return hn::FirstN(ByteTag(), std::min(count, kByteLaneCount));
}

/// The entries of a 16-byte table that 64 contexts select; 0 for kSkippedContext.
class GroupLookup {
 public:
  HWY_INLINE GroupLookup(hn::Vec<ByteTag> entries, const uint8_t* contexts) {
    for (size_t part = 0; part < kPartCount; ++part) {
      parts_[part] =
          hn::TableLookupBytesOr0(entries, hn::LoadU(ByteTag(), contexts + part * kByteLaneCount));
    }
  }

  HWY_INLINE uint64_t find_equal(uint8_t value) const {
    uint64_t mask = 0;
    for (size_t part = 0; part < kPartCount; ++part) {
      mask |= get_mask_bits(ByteTag(), hn::Eq(parts_[part], hn::Set(ByteTag(), value)))
              << part * kByteLaneCount;
    }
    return mask;
  }

  HWY_INLINE void store_entries(uint8_t* entries) const {
    for (size_t part = 0; part < kPartCount; ++part) {
      hn::StoreU(parts_[part], ByteTag(), entries + part * kByteLaneCount);
    }
  }

 private:
  static constexpr size_t kPartCount = kGroupSize / kByteLaneCount;
  hn::Vec<ByteTag> parts_[kPartCount];
};

HWY_INLINE uint64_t find_nonzero_lanes(const int16_t* symbols) {
  const hn::CappedTag<int16_t, kGroupSize> tag;
  uint64_t zero_mask = 0;
  for (size_t lane = 0; lane < kGroupSize; lane += hn::MaxLanes(tag)) {
    zero_mask |= get_mask_bits(tag, hn::Eq(hn::LoadU(tag, symbols + lane), hn::Zero(tag))) << lane;
  }
  return ~zero_mask;
}

#if FIDELIS_HAS_AVX512
/// Zeros that the compiler cannot turn into zero masking. With that, Zen 4 and 5 make a compression
/// or an expansion wait for the last value of its destination register.
HWY_INLINE __m512i get_opaque_zeros() {
  __m512i zeros = _mm512_setzero_si512();
  asm("" : "+v"(zeros));
  return zeros;
}
#else
/// Byte shuffles for 8 lanes of type `T`, indexed by their mask.
template <typename T, bool kIsExpansion>
inline constexpr auto kLaneShuffles = [] {
  std::array<std::array<uint8_t, 16>, 256> shuffles{};
  for (unsigned mask = 0; mask < shuffles.size(); ++mask) {
    shuffles[mask].fill(0x80);
    for (unsigned byte = 0, packed = 0; byte < 8 * sizeof(T); ++byte) {
      if ((mask >> byte / sizeof(T) & 1) == 0) continue;
      shuffles[mask][kIsExpansion ? byte : packed] = kIsExpansion ? packed : byte;
      ++packed;
    }
  }
  return shuffles;
}();

/// Loads 128-bit blocks from two addresses, or only the first if a vector has one.
HWY_INLINE ByteVector load_blocks(const void* lower, [[maybe_unused]] const void* upper) {
  const hn::Full128<uint8_t> tag;
#if FIDELIS_HAS_BMI2
  return hn::Combine(ByteTag(), hn::LoadU(tag, static_cast<const uint8_t*>(upper)),
                     hn::LoadU(tag, static_cast<const uint8_t*>(lower)));
#else
  return hn::LoadU(tag, static_cast<const uint8_t*>(lower));
#endif
}
#endif

/// Copies the lanes of `mask` to the start of `packed`, and may overwrite 64 elements.
template <typename T>
HWY_INLINE void compress_lanes(const T* lanes, uint64_t mask, T* packed) {
#if FIDELIS_HAS_AVX512
  if constexpr (sizeof(T) == 1) {
    _mm512_storeu_si512(
        packed, _mm512_mask_compress_epi8(get_opaque_zeros(), mask, _mm512_loadu_si512(lanes)));
  } else {
    const auto low_mask = static_cast<uint32_t>(mask);
    _mm512_storeu_si512(packed, _mm512_mask_compress_epi16(get_opaque_zeros(), low_mask,
                                                           _mm512_loadu_si512(lanes)));
    _mm512_storeu_si512(
        packed + std::popcount(low_mask),
        _mm512_mask_compress_epi16(get_opaque_zeros(), mask >> 32, _mm512_loadu_si512(lanes + 32)));
  }
#else
  if ((mask & (mask - 1)) == 0) {
    *packed = lanes[std::countr_zero(mask)];
    return;
  }
  if (mask == ~uint64_t{0}) {
    std::memcpy(packed, lanes, kGroupSize * sizeof(T));
    return;
  }
#pragma unroll
  for (size_t lane = 0; lane < kGroupSize; lane += 8) {
    const auto part_mask = static_cast<uint8_t>(mask >> lane);
    const hn::FixedTag<uint8_t, 8 * sizeof(T)> tag;
    hn::StoreU(hn::TableLookupBytes(hn::LoadU(tag, reinterpret_cast<const uint8_t*>(lanes + lane)),
                                    hn::LoadU(tag, kLaneShuffles<T, false>[part_mask].data())),
               tag, reinterpret_cast<uint8_t*>(packed));
    packed += std::popcount(part_mask);
  }
#endif
}

/// The inverse of compress_lanes() for one vector, whose lanes are the low bits of `mask`. The
/// other lanes become 0.
HWY_INLINE Words expand_words(const int16_t* packed, uint64_t mask) {
#if FIDELIS_HAS_AVX512
  return {_mm512_mask_expand_epi16(get_opaque_zeros(), mask, _mm512_loadu_si512(packed))};
#else
  const auto& shuffles = kLaneShuffles<int16_t, true>;
  return hn::BitCast(
      WordTag(),
      hn::TableLookupBytesOr0(load_blocks(packed, packed + std::popcount(mask & 0xff)),
                              load_blocks(&shuffles[mask & 0xff], &shuffles[mask >> 8 & 0xff])));
#endif
}

/// Writes `first_position` plus the index of each set bit of `bits`. May overwrite 64 elements.
HWY_INLINE void list_wide_bit_positions(uint64_t bits, uint32_t first_position,
                                        uint32_t* positions) {
#if FIDELIS_HAS_AVX512
  const __m512i indexes =
      _mm512_mask_compress_epi8(get_opaque_zeros(), bits, hn::Iota(ByteTag(), 0).raw);
  const auto store_part = [=](size_t part, __m128i part_indexes) HWY_ATTR {
    hn::StoreU(Integers{_mm512_cvtepu8_epi32(part_indexes)} + hn::Set(IntegerTag(), first_position),
               IntegerTag(), positions + part * kIntegerLaneCount);
  };
  store_part(0, _mm512_castsi512_si128(indexes));
  store_part(1, _mm512_extracti32x4_epi32(indexes, 1));
  store_part(2, _mm512_extracti32x4_epi32(indexes, 2));
  store_part(3, _mm512_extracti32x4_epi32(indexes, 3));
#else
  const hn::Rebind<uint8_t, IntegerTag> byte_tag;
  Integers offsets = hn::Set(IntegerTag(), first_position);
#pragma unroll
  for (unsigned shift = 0; shift < 64; shift += 8) {
    const auto byte = static_cast<uint8_t>(bits >> shift);
    const uint8_t* indexes = kLaneShuffles<uint8_t, false>[byte].data();
    for (size_t part = 0; part < 8; part += kIntegerLaneCount) {
      hn::StoreU(hn::PromoteTo(IntegerTag(), hn::LoadU(byte_tag, indexes + part)) + offsets,
                 IntegerTag(), positions + part);
    }
    offsets = offsets + hn::Set(IntegerTag(), 8);
    positions += std::popcount(byte);
  }
#endif
}

}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
