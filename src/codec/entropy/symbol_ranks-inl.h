// Renumbers symbols by a table of SymbolModel. Included once per Highway target.
#if defined(FIDELIS_SYMBOL_RANKS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef FIDELIS_SYMBOL_RANKS_INL_H
#undef FIDELIS_SYMBOL_RANKS_INL_H
#else
#define FIDELIS_SYMBOL_RANKS_INL_H
#endif

#include "codec/entropy/lane_operations-inl.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {

/// Replaces each of `symbols` below `kLimit` with its entry in `table`.
template <size_t kLimit>
HWY_INLINE WordPair translate_words(const uint8_t* table, WordPair symbols) {
  const WordTag tag;
  WordPair entries;
#if FIDELIS_HAS_AVX512
  if constexpr (kLimit == kWordLaneCount) {
    const __m512i words = _mm512_cvtepu8_epi16(_mm256_loadu_epi8(table));
    for (size_t half = 0; half < 2; ++half)
      entries[half].raw = _mm512_permutexvar_epi16(symbols[half].raw, words);
  } else {
    // The high byte of such a symbol is 0, which every table maps to 0.
    const auto look_up_half = [=](__m512i indexes, size_t first) HWY_ATTR {
      return _mm512_permutex2var_epi8(_mm512_loadu_si512(table + first), indexes,
                                      _mm512_loadu_si512(table + first + 64));
    };
    for (size_t half = 0; half < 2; ++half) {
      const __m512i indexes = symbols[half].raw;
      entries[half].raw = _mm512_mask_blend_epi8(
          _mm512_movepi8_mask(indexes), look_up_half(indexes, 0), look_up_half(indexes, 128));
    }
  }
#else
  // One shuffle per row of 16 entries, for the low bytes of both vectors, alternating.
  const ByteTag byte_tag;
  const ByteVector indexes =
      hn::BitCast(byte_tag, (symbols[0] & hn::Set(tag, 0xff)) | hn::ShiftLeft<8>(symbols[1]));
  ByteVector bytes = hn::Zero(byte_tag);
#pragma unroll
  for (size_t row = 0; row < kLimit; row += 16) {
    // Many vectors need only the first 4 rows.
    if (row == 64 &&
        hn::AllTrue(byte_tag, hn::Eq(indexes & hn::Set(byte_tag, 0xc0), hn::Zero(byte_tag))))
      break;
    // Only the selectors of this row stay below 0x80.
    const ByteVector selectors =
        hn::SaturatedAdd(indexes - hn::Set(byte_tag, row), hn::Set(byte_tag, 0x70));
    bytes = bytes | hn::TableLookupBytesOr0(hn::LoadDup128(byte_tag, table + row), selectors);
  }
  entries = {hn::BitCast(tag, bytes) & hn::Set(tag, 0xff),
             hn::ShiftRight<8>(hn::BitCast(tag, bytes))};
#endif
  for (size_t half = 0; half < 2; ++half) {
    const Words high_bits = hn::AndNot(hn::Set(tag, kLimit - 1), symbols[half]);
    symbols[half] = hn::IfThenElse(hn::Eq(high_bits, hn::Zero(tag)), entries[half], symbols[half]);
  }
  return symbols;
}

/// `limit` is SymbolModel::ranked_symbol_limit. May overwrite 64 more symbols.
HWY_INLINE void translate_symbols(const uint8_t* __restrict table, size_t limit, int16_t* symbols,
                                  size_t count) {
  for (size_t lane = 0; lane < count && limit != 0; lane += kByteLaneCount) {
    const WordPair words = load_words(symbols + lane);
    store_words(limit == kFewRankedSymbolCount
                    ? translate_words<kFewRankedSymbolCount>(table, words)
                    : translate_words<kRankedSymbolCount>(table, words),
                symbols + lane);
  }
}

}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
