// Reads the code of class_code-inl.h. Included once per Highway target.
#if defined(FIDELIS_CLASS_DECODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef FIDELIS_CLASS_DECODER_INL_H
#undef FIDELIS_CLASS_DECODER_INL_H
#else
#define FIDELIS_CLASS_DECODER_INL_H
#endif

#include "codec/entropy/class_code-inl.h"
#include "codec/entropy/unary_classes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {

#if !FIDELIS_HAS_AVX512
/// Deposits the bits from `position` on at the set bits of `masks`, and advances `position`.
/// `load_word(position)` returns as many bits as any 64 of `masks` have set.
template <typename Tag, typename WordLoader>
HWY_INLINE hn::Vec<Tag> deposit_fields(Tag tag, hn::Vec<Tag> masks, size_t& position,
                                       WordLoader load_word) {
  const hn::Repartition<uint64_t, Tag> word_tag;
  HWY_ALIGN uint64_t words[hn::MaxLanes(word_tag)];
  hn::Store(hn::BitCast(word_tag, masks), word_tag, words);
  for (uint64_t& word : words) {
    const uint64_t mask = word;
    word = deposit_bits(load_word(position), mask);
    position += std::popcount(mask);
  }
  return hn::BitCast(tag, hn::Load(word_tag, words));
}
#endif

/// Returns one field of `widths` bits per lane from bit `position` on, and advances `position`.
HWY_INLINE Words read_offsets(const uint8_t* bytes, Words widths, size_t& position) {
  const Words masks = get_width_masks(widths);
#if FIDELIS_HAS_AVX512
  // A prefix sum within each 64-bit quarter, then across the quarters.
  __m512i ends = _mm512_add_epi16(widths.raw, _mm512_slli_epi64(widths.raw, 16));
  ends = _mm512_add_epi16(ends, _mm512_slli_epi64(ends, 32));
  const __m512i zero = _mm512_setzero_si512();
  const __m512i quarter_sums =
      _mm512_shuffle_epi8(ends, _mm512_set4_epi64(0x0f0e0f0e0f0e0f0e, 0x0706070607060706,
                                                  0x0f0e0f0e0f0e0f0e, 0x0706070607060706));
  __m512i sums = _mm512_add_epi16(quarter_sums, _mm512_alignr_epi64(quarter_sums, zero, 7));
  sums = _mm512_add_epi16(sums, _mm512_alignr_epi64(sums, zero, 6));
  sums = _mm512_add_epi16(sums, _mm512_alignr_epi64(sums, zero, 4));
  const __m512i starts = _mm512_add_epi16(
      _mm512_add_epi16(_mm512_sub_epi16(ends, widths.raw), _mm512_sub_epi16(sums, quarter_sums)),
      _mm512_set1_epi16(static_cast<int16_t>(position % 8)));
  const __m512i words = _mm512_srli_epi16(starts, 4);
  const uint8_t* first = bytes + position / 8;
  position += _mm_extract_epi16(_mm512_extracti32x4_epi32(sums, 3), 7);
  const Words fields{
      _mm512_shrdv_epi16(_mm512_permutexvar_epi16(words, _mm512_loadu_si512(first)),
                         _mm512_permutexvar_epi16(words, _mm512_loadu_si512(first + 2)), starts)};
  return fields & masks;
#else
  return deposit_fields(WordTag(), masks, position,
                        [=](size_t first_bit) { return load_bits(bytes, first_bit); });
#endif
}

/// As read_offsets(), for widths of at most kMaxNarrowWidth, of which one word holds eight.
HWY_INLINE ByteVector read_narrow_offsets(const uint8_t* bytes, ByteVector widths,
                                          size_t& position) {
  alignas(16) static constexpr uint8_t kMasks[16] = {0, 1, 3, 7, 15, 31, 63, 127};
  const ByteVector masks = hn::TableLookupBytes(hn::LoadDup128(ByteTag(), kMasks), widths);
#if FIDELIS_HAS_AVX512
  const __m512i zero = _mm512_setzero_si512();
  const __m512i ends = _mm512_mullo_epi64(widths.raw, _mm512_set1_epi8(1));
  const __m512i word_sums = _mm512_srli_epi64(ends, 56);
  __m512i sums = _mm512_add_epi64(word_sums, _mm512_alignr_epi64(word_sums, zero, 7));
  sums = _mm512_add_epi64(sums, _mm512_alignr_epi64(sums, zero, 6));
  sums = _mm512_add_epi64(sums, _mm512_alignr_epi64(sums, zero, 4));
  const __m512i word_starts = _mm512_add_epi64(
      _mm512_sub_epi64(sums, word_sums), _mm512_set1_epi64(static_cast<int64_t>(position % 8)));
  // Each word takes the 8 bytes from its start on.
  const __m512i selectors =
      _mm512_add_epi8(_mm512_multishift_epi64_epi8(_mm512_set1_epi8(3), word_starts),
                      _mm512_set1_epi64(0x0706050403020100));
  const __m512i words = _mm512_srlv_epi64(
      _mm512_permutexvar_epi8(selectors, _mm512_loadu_si512(bytes + position / 8)),
      _mm512_and_si512(word_starts, _mm512_set1_epi64(7)));
  position += _mm_cvtsi128_si64(_mm512_castsi512_si128(_mm512_alignr_epi64(sums, sums, 7)));
  return ByteVector{_mm512_multishift_epi64_epi8(_mm512_sub_epi8(ends, widths.raw), words)} & masks;
#else
  return deposit_fields(ByteTag(), masks, position, [=](size_t first_bit) {
    return load_unaligned<uint64_t>(bytes + first_bit / 8) >> first_bit % 8;
  });
#endif
}

/// Reads the offsets that follow the classes, a vector at a time.
class RankReader {
 public:
  HWY_INLINE RankReader(const SymbolModel& model, const BitReader& reader)
      : model_(model),
        bytes_(reader.get_bytes()),
        position_(reader.get_position()),
        end_(reader.get_end_position()) {}

  /// The symbols of one vector. Lanes outside `is_coded` have no bits, and become 0.
  struct Classes {
    ByteVector classes;
    ByteVector contexts;
    ByteMask is_coded;
    ByteVector narrow_entries;
    ByteVector low_bases;
  };

  HWY_INLINE Classes look_up_classes(ByteVector classes, ByteVector contexts,
                                     ByteMask is_coded) const {
    Classes result{classes, contexts, is_coded};
    result.narrow_entries = look_up(result, model_.narrow_entries.data());
    result.low_bases = look_up(result, model_.base_low_bytes.data());
    return result;
  }

  HWY_INLINE WordPair read_ranks(const Classes& classes) {
    const ByteTag tag;
    const ByteVector entries = classes.narrow_entries;
    __builtin_prefetch(bytes_ + position_ / 8 + kPrefetchDistanceBytes);
    if (hn::AllFalse(tag, hn::TestBit(entries, hn::Set(tag, kWideEntry))) && position_ <= end_)
        [[likely]] {
      const ByteVector offsets = read_narrow_offsets(bytes_, entries & hn::Set(tag, 15), position_);
      const WordPair bases = join_bytes(classes.low_bases, hn::ShiftRight<4>(entries));
      return {bases[0] + widen_half(offsets, 0), bases[1] + widen_half(offsets, 1)};
    }
    const ByteVector widths = look_up(classes, model_.widths.data());
    WordPair ranks = join_bytes(classes.low_bases, look_up(classes, model_.base_high_bytes.data()));
#pragma unroll
    for (size_t half = 0; half < 2; ++half) {
      // Corrupt widths can pass the end; the reads must stay within the padding.
      position_ = std::min(position_, end_ + 1);
      ranks[half] = ranks[half] + read_offsets(bytes_, widen_half(widths, half), position_);
    }
    return ranks;
  }

  size_t get_position() const { return position_; }

 private:
  static HWY_INLINE ByteVector look_up(const Classes& classes, const uint8_t* table) {
    return hn::IfThenElseZero(classes.is_coded,
                              look_up_entries(table, classes.classes, classes.contexts));
  }

  const SymbolModel& model_;
  const uint8_t* bytes_;
  size_t position_;
  size_t end_;
};

}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
