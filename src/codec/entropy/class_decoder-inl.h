// Reads the code of class_code-inl.h. Included once per Highway target.
#if defined(FIDELIS_CLASS_DECODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef FIDELIS_CLASS_DECODER_INL_H
#undef FIDELIS_CLASS_DECODER_INL_H
#else
#define FIDELIS_CLASS_DECODER_INL_H
#endif

#include "codec/entropy/class_code-inl.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {

/// A stream is read once, and seldom from this core's cache.
constexpr size_t kPrefetchDistanceBytes = 1024;

/// Writes the position before the reader's, and those of the next `count` set bits, modulo 256.
HWY_INLINE void read_terminators(BitReader& reader, size_t count, uint8_t* terminators) {
  const uint8_t* bytes = reader.get_bytes() + reader.get_position() / 8;
  const unsigned skipped_count = reader.get_position() % 8;
  const size_t start = reader.get_position() - skipped_count;
  const size_t size_bytes = (reader.get_end_position() - start) / 8;
  *terminators++ = skipped_count - 1;
  const uint8_t* end = terminators + count;
  BitPositionLister lister;
  uint64_t bits = load_unaligned<uint64_t>(bytes) & ~get_low_mask(skipped_count);
  for (size_t offset = 0; offset <= size_bytes; offset += 8) {
    __builtin_prefetch(bytes + offset + kPrefetchDistanceBytes);
    lister.list_positions(bits, terminators);
    uint8_t* next = terminators + std::popcount(bits);
    if (next >= end)
      return reader.set_position(start + offset * 8 + find_end(bits, end - terminators));
    terminators = next;
    bits = load_unaligned<uint64_t>(bytes + offset + 8);
  }
  reader.set_failed();
}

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
  const hn::Repartition<uint64_t, WordTag> quad_tag;
  HWY_ALIGN uint64_t quads[hn::MaxLanes(quad_tag)];
  hn::Store(hn::BitCast(quad_tag, masks), quad_tag, quads);
  for (uint64_t& quad : quads) {
    const uint64_t mask = quad;
    quad = deposit_bits(load_bits(bytes, position), mask);
    position += std::popcount(mask);
  }
  return hn::BitCast(WordTag(), hn::Load(quad_tag, quads));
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
  const hn::Repartition<uint64_t, ByteTag> word_tag;
  HWY_ALIGN uint64_t words[hn::MaxLanes(word_tag)];
  hn::Store(hn::BitCast(word_tag, masks), word_tag, words);
  for (uint64_t& word : words) {
    const uint64_t mask = word;
    word = deposit_bits(load_unaligned<uint64_t>(bytes + position / 8) >> position % 8, mask);
    position += std::popcount(mask);
  }
  return hn::BitCast(ByteTag(), hn::Load(word_tag, words));
#endif
}

/// Reads the offsets of the first `count` lanes of one vector, and writes their ranks.
HWY_INLINE void decode_any_ranks(const SymbolModel& model, ByteVector classes, ByteVector contexts,
                                 size_t count, const uint8_t* bytes, size_t& position, size_t end,
                                 uint16_t* ranks) {
  ClassEntries entries(model, classes, contexts);
  entries.keep_first_widths(count);
#pragma unroll
  for (size_t half = 0; half < 2; ++half) {
    // Corrupt widths can pass `end`; the reads must stay within the padding.
    position = std::min(position, end + 1);
    hn::StoreU(entries.get_bases(half) + read_offsets(bytes, entries.get_widths(half), position),
               WordTag(), ranks + half * kWordLaneCount);
  }
}

/// As decode_any_ranks(), in byte lanes and for a full vector. Returns false, having done nothing,
/// if a class is not narrow.
HWY_INLINE bool try_decode_narrow_ranks(const SymbolModel& model, ByteVector classes,
                                        ByteVector contexts, const uint8_t* bytes, size_t& position,
                                        uint16_t* ranks) {
  const ByteTag tag;
  const ByteVector entries = look_up_entries(model.narrow_entries.data(), classes, contexts);
  if (!hn::AllFalse(tag, hn::TestBit(entries, hn::Set(tag, kWideEntry)))) return false;
  const ByteVector low_bases = look_up_entries(model.base_low_bytes.data(), classes, contexts);
  const ByteVector offsets = read_narrow_offsets(bytes, entries & hn::Set(tag, 15), position);
  const WordPair bases = join_bytes(low_bases, hn::ShiftRight<4>(entries));
  hn::StoreU(bases[0] + widen_half(offsets, 0), WordTag(), ranks);
  hn::StoreU(bases[1] + widen_half(offsets, 1), WordTag(), ranks + kWordLaneCount);
  return true;
}

/// `count` is positive.
HWY_INLINE void decode_ranks(const SymbolModel& __restrict model, const uint8_t* contexts,
                             size_t count, BitReader& reader, uint16_t* __restrict ranks) {
  const ByteTag tag;
  const Plane<uint8_t> terminator_plane(count);
  const uint8_t* terminators = terminator_plane.data();
  read_terminators(reader, count, terminator_plane.data());
  const uint8_t* bytes = reader.get_bytes();
  const size_t end = reader.get_end_position();
  size_t position = reader.get_position();
  for (size_t lane = 0; lane < count; lane += kByteLaneCount) {
    if (position > end) [[unlikely]] {
      std::fill(ranks + lane, ranks + count, 0);
      break;
    }
    __builtin_prefetch(bytes + position / 8 + kPrefetchDistanceBytes);
    const ByteVector classes =
        hn::LoadU(tag, terminators + lane + 1) + hn::Not(hn::LoadU(tag, terminators + lane));
    const ByteVector lane_contexts = hn::LoadU(tag, contexts + lane);
    if (count - lane >= kByteLaneCount &&
        try_decode_narrow_ranks(model, classes, lane_contexts, bytes, position, ranks + lane))
        [[likely]] {
      continue;
    }
    decode_any_ranks(model, classes, lane_contexts, std::min(count - lane, kByteLaneCount), bytes,
                     position, end, ranks + lane);
  }
  reader.set_position(position);
}

/// Returns the next `count` symbols, before their XOR masks.
HWY_INLINE Plane<int16_t> decode_coded_symbols(const SymbolModel& model, const uint8_t* contexts,
                                               size_t count, BitReader& reader) {
  Plane<int16_t> symbols(count);
  if (count == 0) return symbols;
  decode_ranks(model, contexts, count, reader, reinterpret_cast<uint16_t*>(symbols.data()));
  if (!model.code.ranked_symbols.empty())
    translate_symbols(model.symbol_of_rank.data(), model.ranked_symbol_limit, symbols.data(),
                      count);
  return symbols;
}

}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
