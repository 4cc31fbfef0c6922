// Pairs of 16-bit vectors, which have as many lanes as one byte vector. Included once per Highway
// target.
#if defined(FIDELIS_VALUE_VECTORS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef FIDELIS_VALUE_VECTORS_INL_H
#undef FIDELIS_VALUE_VECTORS_INL_H
#else
#define FIDELIS_VALUE_VECTORS_INL_H
#endif

#include "codec/entropy/lane_operations-inl.h"
#include "codec/simd/plane.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {

using ValueTag = hn::RebindToSigned<WordTag>;
using HalfValues = hn::Vec<ValueTag>;

/// Arithmetic wraps.
struct Values {
  HalfValues low;
  HalfValues high;
};

struct ValueMask {
  hn::Mask<ValueTag> low;
  hn::Mask<ValueTag> high;
};

HWY_INLINE ByteVector set_bytes(uint8_t value) { return hn::Set(ByteTag(), value); }
HWY_INLINE ByteVector load_bytes(const uint8_t* lanes) { return hn::LoadU(ByteTag(), lanes); }
HWY_INLINE ByteMask find_bytes(ByteVector bytes, uint8_t value) {
  return hn::Eq(bytes, set_bytes(value));
}
/// Compares as signed numbers.
HWY_INLINE ByteMask find_greater_bytes(ByteVector bytes, int8_t value) {
  const hn::RebindToSigned<ByteTag> tag;
  return hn::RebindMask(ByteTag(), hn::Gt(hn::BitCast(tag, bytes), hn::Set(tag, value)));
}

HWY_INLINE Values set_values(int16_t value) {
  return {hn::Set(ValueTag(), value), hn::Set(ValueTag(), value)};
}
HWY_INLINE Values load_values(const int16_t* lanes) {
  return {hn::LoadU(ValueTag(), lanes), hn::LoadU(ValueTag(), lanes + kWordLaneCount)};
}
HWY_INLINE void store_values(Values values, int16_t* lanes) {
  hn::StoreU(values.low, ValueTag(), lanes);
  hn::StoreU(values.high, ValueTag(), lanes + kWordLaneCount);
}

HWY_INLINE Values operator+(Values a, Values b) { return {a.low + b.low, a.high + b.high}; }
HWY_INLINE Values operator-(Values a, Values b) { return {a.low - b.low, a.high - b.high}; }
HWY_INLINE Values operator*(Values a, Values b) { return {a.low * b.low, a.high * b.high}; }
HWY_INLINE Values operator&(Values a, Values b) { return {a.low & b.low, a.high & b.high}; }
HWY_INLINE Values operator^(Values a, Values b) { return {a.low ^ b.low, a.high ^ b.high}; }
HWY_INLINE ValueMask operator==(Values a, Values b) {
  return {hn::Eq(a.low, b.low), hn::Eq(a.high, b.high)};
}
HWY_INLINE ValueMask operator<(Values a, Values b) {
  return {hn::Lt(a.low, b.low), hn::Lt(a.high, b.high)};
}
HWY_INLINE ValueMask operator&(ValueMask a, ValueMask b) {
  return {hn::And(a.low, b.low), hn::And(a.high, b.high)};
}
HWY_INLINE ValueMask operator|(ValueMask a, ValueMask b) {
  return {hn::Or(a.low, b.low), hn::Or(a.high, b.high)};
}
HWY_INLINE ValueMask operator~(ValueMask mask) { return {hn::Not(mask.low), hn::Not(mask.high)}; }

template <int kBitCount>
HWY_INLINE Values shift_right(Values values) {
  return {hn::ShiftRight<kBitCount>(values.low), hn::ShiftRight<kBitCount>(values.high)};
}
HWY_INLINE Values get_minima(Values a, Values b) {
  return {hn::Min(a.low, b.low), hn::Min(a.high, b.high)};
}
HWY_INLINE Values get_maxima(Values a, Values b) {
  return {hn::Max(a.low, b.low), hn::Max(a.high, b.high)};
}
/// Turns sentinels and negative numbers into 0, for use in a prediction.
HWY_INLINE Values clamp_values(Values values) { return get_maxima(values, set_values(0)); }

/// Returns `values * fractions / 32768`, rounded. `fractions` are not negative.
HWY_INLINE Values multiply_fractions(Values values, Values fractions) {
  return {hn::MulFixedPoint15(values.low, fractions.low),
          hn::MulFixedPoint15(values.high, fractions.high)};
}

HWY_INLINE Values widen_bytes(ByteVector bytes) {
  return {hn::BitCast(ValueTag(), widen_half(bytes, 0)),
          hn::BitCast(ValueTag(), widen_half(bytes, 1))};
}

HWY_INLINE ValueMask widen_mask(ByteMask mask) {
#if FIDELIS_HAS_AVX512
  // Without this barrier, clang splits some masks through memory.
  asm("" : "+k"(mask.raw));
  return {{static_cast<__mmask32>(mask.raw)}, {static_cast<__mmask32>(mask.raw >> 32)}};
#else
  const hn::RebindToSigned<ByteTag> tag;
  const hn::Half<decltype(tag)> half;
  const auto bytes = hn::BitCast(tag, hn::VecFromMask(ByteTag(), mask));
  return {hn::MaskFromVec(hn::PromoteTo(ValueTag(), hn::LowerHalf(half, bytes))),
          hn::MaskFromVec(hn::PromoteTo(ValueTag(), hn::UpperHalf(half, bytes)))};
#endif
}

HWY_INLINE Values select_values(ValueMask mask, Values set, Values clear) {
  return {hn::IfThenElse(mask.low, set.low, clear.low),
          hn::IfThenElse(mask.high, set.high, clear.high)};
}
HWY_INLINE Values select_values(ByteMask mask, Values set, Values clear) {
  return select_values(widen_mask(mask), set, clear);
}
/// The other lanes become 0.
HWY_INLINE Values keep_values(ValueMask mask, Values values) {
  return {hn::IfThenElseZero(mask.low, values.low), hn::IfThenElseZero(mask.high, values.high)};
}
HWY_INLINE Values keep_values(ByteMask mask, Values values) {
  return keep_values(widen_mask(mask), values);
}

/// Saturates to signed bytes.
HWY_INLINE ByteVector narrow_values(Values values) {
#if FIDELIS_HAS_AVX512
  return {_mm512_permutexvar_epi64(_mm512_set_epi64(7, 5, 3, 1, 6, 4, 2, 0),
                                   _mm512_packs_epi16(values.low.raw, values.high.raw))};
#elif FIDELIS_HAS_BMI2
  return {_mm256_permute4x64_epi64(_mm256_packs_epi16(values.low.raw, values.high.raw), 0xd8)};
#else
  const hn::RebindToSigned<ByteTag> tag;
  const hn::Half<decltype(tag)> half;
  return hn::BitCast(
      ByteTag(), hn::Combine(tag, hn::DemoteTo(half, values.high), hn::DemoteTo(half, values.low)));
#endif
}

HWY_INLINE ByteMask narrow_mask(ValueMask mask) {
#if FIDELIS_HAS_AVX512
  return {_mm512_kunpackd(mask.high.raw, mask.low.raw)};
#else
  return hn::MaskFromVec(narrow_values(
      {hn::VecFromMask(ValueTag(), mask.low), hn::VecFromMask(ValueTag(), mask.high)}));
#endif
}

/// Returns floor(log2()) of signed bytes, and 0 for those that are not positive.
HWY_INLINE ByteVector get_octaves(ByteVector bytes) {
#if FIDELIS_HAS_AVX512
  static constexpr auto kOctaves = [] {
    std::array<uint8_t, 128> octaves{};
    for (unsigned value = 1; value < octaves.size(); ++value)
      octaves[value] = std::bit_width(value) - 1;
    return octaves;
  }();
  return {_mm512_permutex2var_epi8(_mm512_loadu_si512(kOctaves.data()),
                                   _mm512_max_epi8(bytes.raw, _mm512_setzero_si512()),
                                   _mm512_loadu_si512(&kOctaves[64]))};
#else
  alignas(16) static constexpr uint8_t kByLowBits[16] = {0, 0, 1, 1, 2, 2, 2, 2,
                                                         3, 3, 3, 3, 3, 3, 3, 3};
  alignas(16) static constexpr uint8_t kByHighBits[16] = {0, 4, 5, 5, 6, 6, 6, 6};
  return hn::Max(
      hn::TableLookupBytesOr0(hn::LoadDup128(ByteTag(), kByLowBits), bytes & set_bytes(0x8f)),
      hn::TableLookupBytes(hn::LoadDup128(ByteTag(), kByHighBits), hn::ShiftRight<4>(bytes)));
#endif
}

/// Sums 16-bit lanes in 32 bits.
class ValueSum {
 public:
  HWY_INLINE ValueSum() : sums_(hn::Zero(Tag())), other_sums_(sums_) {}

  HWY_INLINE void add_values(Values values) {
    const HalfValues ones = hn::Set(ValueTag(), 1);
    sums_ = hn::ReorderWidenMulAccumulate(Tag(), values.low, ones, sums_, other_sums_);
    sums_ = hn::ReorderWidenMulAccumulate(Tag(), values.high, ones, sums_, other_sums_);
  }
  HWY_INLINE int32_t get_sum() const {
    return hn::GetLane(hn::SumOfLanes(Tag(), sums_ + other_sums_));
  }

 private:
  using Tag = hn::RebindToSigned<IntegerTag>;
  hn::Vec<Tag> sums_;
  hn::Vec<Tag> other_sums_;
};

/// Truncates to 16 bits.
HWY_INLINE Values load_site_values(const int32_t* column) {
  const auto load_half = [](const int32_t* elements) HWY_ATTR {
    const auto* words = reinterpret_cast<const int16_t*>(elements);
    return hn::ConcatEven(ValueTag(), hn::LoadU(ValueTag(), words + kWordLaneCount),
                          hn::LoadU(ValueTag(), words));
  };
  return {load_half(column), load_half(column + kWordLaneCount)};
}

/// As for_each_cell(), calling `visit(lane, values...)` for vectors of kByteLaneCount lanes. With
/// one sample, the last vector extends into the slack of the planes.
template <typename Visitor, typename... Columns>
HWY_INLINE void for_each_vector(const Grid& grid, size_t row_count, Visitor visit,
                                Columns... columns) {
  const size_t pitch = grid.pitch;
  if (sizeof...(columns) == 0 || pitch == 1) {
#pragma clang loop unroll(disable)
    for (size_t lane = 0; lane < row_count * pitch; lane += kByteLaneCount) [[clang::always_inline]]
      visit(lane, load_site_values(columns + lane)...);
    return;
  }
  for (size_t row = 0, lane = 0; row < row_count; ++row) {
    const auto visit_row = [&](auto... values) HWY_ATTR {
#pragma clang loop unroll(disable)
      for (const size_t end = lane + pitch; lane < end; lane += kByteLaneCount)
          [[clang::always_inline]]
        visit(lane, values...);
    };
    [[clang::always_inline]] visit_row(set_values(static_cast<int16_t>(columns[row]))...);
  }
}

}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
