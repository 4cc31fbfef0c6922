// The code of the symbols that are not implied by a gap list: all classes in unary, then all
// offsets. Included once per Highway target. Arrays have 64 elements of slack.
#if defined(FIDELIS_CLASS_CODE_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef FIDELIS_CLASS_CODE_INL_H
#undef FIDELIS_CLASS_CODE_INL_H
#else
#define FIDELIS_CLASS_CODE_INL_H
#endif

#include "codec/entropy/lane_operations-inl.h"
#include "codec/simd/plane.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {

#if !FIDELIS_HAS_AVX512
HWY_INLINE Words shuffle_row(const uint8_t* row, Words selectors) {
  return hn::BitCast(WordTag(), hn::TableLookupBytesOr0(hn::LoadDup128(ByteTag(), row),
                                                        hn::BitCast(ByteTag(), selectors)));
}
#endif

/// Indexes a table of SymbolModel with the low 3 bits of `classes` and the low 4 of `contexts`.
HWY_INLINE hn::Vec<ByteTag> look_up_entries(const uint8_t* table, hn::Vec<ByteTag> classes,
                                            hn::Vec<ByteTag> contexts) {
  const ByteTag tag;
  contexts = contexts & hn::Set(tag, kContextCount - 1);
#if FIDELIS_HAS_AVX512
  return {_mm512_permutex2var_epi8(_mm512_loadu_si512(table),
                                   (hn::ShiftLeft<4>(classes) | contexts).raw,
                                   _mm512_loadu_si512(table + 64))};
#else
  hn::Vec<ByteTag> rows[kClassCount];
#pragma unroll
  for (size_t row = 0; row < kClassCount; ++row)
    rows[row] = hn::TableLookupBytes(hn::LoadDup128(tag, table + row * kContextCount), contexts);
#pragma unroll
  for (uint8_t bit = kClassCount / 2; bit != 0; bit /= 2) {
#pragma unroll
    for (size_t row = 0; row < bit; ++row)
      rows[row] =
          hn::IfThenElse(hn::TestBit(classes, hn::Set(tag, bit)), rows[row + bit], rows[row]);
  }
  return rows[0];
#endif
}

/// Returns `(1 << widths) - 1`.
HWY_INLINE Words get_width_masks(Words widths) {
#if FIDELIS_HAS_AVX512
  return hn::Not(Words{_mm512_sllv_epi16(_mm512_set1_epi16(-1), widths.raw)});
#else
  alignas(16) static constexpr uint8_t kByteMasks[16] = {0, 1, 3, 7, 15, 31, 63, 127, 255};
  const Words high_widths = hn::SaturatedSub(widths, hn::Set(WordTag(), 8));
  return shuffle_row(kByteMasks, (widths - high_widths) | hn::ShiftLeft<8>(high_widths));
#endif
}

}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
