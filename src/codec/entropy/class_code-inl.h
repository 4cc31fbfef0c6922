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

HWY_INLINE Words widen_half(hn::Vec<ByteTag> bytes, size_t half) {
  const hn::Half<ByteTag> tag;
  return hn::PromoteTo(WordTag(),
                       half == 0 ? hn::LowerHalf(tag, bytes) : hn::UpperHalf(tag, bytes));
}

#if !FIDELIS_HAS_AVX512
HWY_INLINE Words shuffle_row(const uint8_t* row, Words selectors) {
  return hn::BitCast(WordTag(), hn::TableLookupBytesOr0(hn::LoadDup128(ByteTag(), row),
                                                        hn::BitCast(ByteTag(), selectors)));
}
#endif

/// The widths and bases of the classes of a vector of symbols.
class ClassEntries {
 public:
  /// Uses the low 3 bits of `classes` and the low 4 of `contexts`.
  HWY_INLINE ClassEntries(const SymbolModel& model, hn::Vec<ByteTag> classes,
                          hn::Vec<ByteTag> contexts)
      : widths_(look_up_entries(model.widths.data(), classes, contexts)),
        low_bytes_(look_up_entries(model.base_low_bytes.data(), classes, contexts)),
        high_bytes_(look_up_entries(model.base_high_bytes.data(), classes, contexts)) {}

  HWY_INLINE void keep_first_widths(size_t count) {
    widths_ = hn::IfThenElseZero(hn::FirstN(ByteTag(), count), widths_);
  }
  HWY_INLINE Words get_widths(size_t half) const { return widen_half(widths_, half); }
  HWY_INLINE Words get_bases(size_t half) const {
    return widen_half(low_bytes_, half) | hn::ShiftLeft<8>(widen_half(high_bytes_, half));
  }

 private:
  static HWY_INLINE hn::Vec<ByteTag> look_up_entries(const uint8_t* table, hn::Vec<ByteTag> classes,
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

  hn::Vec<ByteTag> widths_;
  hn::Vec<ByteTag> low_bytes_;
  hn::Vec<ByteTag> high_bytes_;
};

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

HWY_INLINE hn::Vec<hn::Half<ByteTag>> find_classes(const SymbolModel& model, Words ranks,
                                                   Words contexts) {
  const WordTag tag;
  Words classes = hn::Zero(tag);
#pragma unroll
  for (size_t first = kContextCount; first < kClassCount * kContextCount; first += kContextCount) {
#if FIDELIS_HAS_AVX512
    const __m512i bases = _mm512_permutexvar_epi16(
        contexts.raw, _mm512_zextsi256_si512(_mm256_loadu_epi16(&model.bases[first])));
    classes.raw = _mm512_mask_sub_epi16(classes.raw, _mm512_cmpge_epu16_mask(ranks.raw, bases),
                                        classes.raw, _mm512_set1_epi16(-1));
#else
    const Words bases =
        shuffle_row(&model.base_low_bytes[first], contexts | hn::Set(tag, 0x8000)) |
        shuffle_row(&model.base_high_bytes[first], hn::ShiftLeft<8>(contexts) | hn::Set(tag, 0x80));
    classes = classes - hn::VecFromMask(tag, hn::Eq(hn::SaturatedSub(bases, ranks), hn::Zero(tag)));
#endif
  }
  return hn::DemoteTo(hn::Half<ByteTag>(), hn::BitCast(hn::RebindToSigned<WordTag>(), classes));
}

/// Appends the bits of `values` that `masks` select, 16 bytes at a time.
HWY_INLINE void write_masked_bits(const uint8_t* values, const uint8_t* masks, size_t size_bytes,
                                  BitCursor& cursor) {
  const auto extract_word = [=](size_t offset) HWY_ATTR {
    const auto mask = load_unaligned<uint64_t>(masks + offset);
    return std::pair<uint64_t, unsigned>(
        extract_bits(load_unaligned<uint64_t>(values + offset), mask), std::popcount(mask));
  };
  for (size_t offset = 0; offset < size_bytes; offset += 16) {
    const auto [first_bits, first_count] = extract_word(offset);
    const auto [second_bits, second_count] = extract_word(offset + 8);
    if (first_count + second_count <= BitCursor::kMaxShortBitCount) [[likely]] {
      cursor.write_short_bits(first_bits | second_bits << first_count, first_count + second_count);
    } else {
      cursor.write_bits(first_bits, first_count);
      cursor.write_bits(second_bits, second_count);
    }
  }
}

/// Overwrites `contexts` and `ranks`.
HWY_INLINE void encode_classes(const SymbolModel& model, uint8_t* contexts, uint16_t* ranks,
                               size_t count, BitWriter& writer) {
  alignas(16) static constexpr uint8_t kUnaryCodes[16] = {1, 2, 4, 8, 16, 32, 64, 128};
  const ByteTag byte_tag;
  const WordTag tag;
  const Plane<uint16_t> offset_masks(count);
  const Plane<uint8_t> unary_masks(count);
  uint8_t* unary_codes = contexts;
  for (size_t lane = 0; lane < count; lane += kByteLaneCount) {
    const auto lane_contexts = hn::LoadU(byte_tag, contexts + lane);
    const Words halves[] = {hn::LoadU(tag, ranks + lane),
                            hn::LoadU(tag, ranks + lane + kWordLaneCount)};
    const auto classes =
        hn::Combine(byte_tag, find_classes(model, halves[1], widen_half(lane_contexts, 1)),
                    find_classes(model, halves[0], widen_half(lane_contexts, 0)));
    const ClassEntries entries(model, classes, lane_contexts);
#pragma unroll
    for (size_t half = 0; half < 2; ++half) {
      hn::StoreU(halves[half] - entries.get_bases(half), tag, ranks + lane + half * kWordLaneCount);
      hn::StoreU(get_width_masks(entries.get_widths(half)), tag,
                 &offset_masks[lane + half * kWordLaneCount]);
    }
    const auto codes = hn::TableLookupBytes(hn::LoadDup128(byte_tag, kUnaryCodes), classes);
    hn::StoreU(codes, byte_tag, unary_codes + lane);
    hn::StoreU(codes + codes - hn::Set(byte_tag, 1), byte_tag, &unary_masks[lane]);
  }
  std::fill_n(&unary_masks[count], 16, 0);
  std::fill_n(&offset_masks[count], 8, 0);
  BitCursor cursor = writer.open_cursor(count * (kClassCount + 16));
  write_masked_bits(unary_codes, unary_masks.data(), count, cursor);
  write_masked_bits(reinterpret_cast<const uint8_t*>(ranks),
                    reinterpret_cast<const uint8_t*>(offset_masks.data()), count * 2, cursor);
  writer.close_cursor(cursor);
}

/// Writes the positions of the next `count` set bits, relative to the reader's and modulo 256.
HWY_INLINE void read_terminators(BitReader& reader, size_t count, uint8_t* terminators) {
  const uint8_t* bytes = reader.get_bytes();
  const size_t start = reader.get_position();
  const size_t bit_count = reader.get_end_position() - start;
  for (size_t offset = 0; offset <= bit_count; offset += 64) {
    const uint64_t bits = load_bits(bytes, start + offset);
    list_bit_positions(bits, static_cast<uint8_t>(offset), terminators);
    const size_t found_count = std::popcount(bits);
    if (found_count >= count) return reader.set_position(start + offset + find_end(bits, count));
    terminators += found_count;
    count -= found_count;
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

/// `count` is positive. `terminators` is scratch space for `count + 1` bytes.
HWY_INLINE void decode_classes(const SymbolModel& model, const uint8_t* contexts, size_t count,
                               BitReader& reader, uint8_t* terminators, uint16_t* ranks) {
  const ByteTag tag;
  terminators[0] = 0xff;
  read_terminators(reader, count, terminators + 1);
  const uint8_t* bytes = reader.get_bytes();
  const size_t end = reader.get_end_position();
  size_t position = reader.get_position();
  for (size_t lane = 0; lane < count; lane += kByteLaneCount) {
    const auto classes =
        hn::LoadU(tag, terminators + lane + 1) + hn::Not(hn::LoadU(tag, terminators + lane));
    ClassEntries entries(model, classes, hn::LoadU(tag, contexts + lane));
    if (count - lane < kByteLaneCount) entries.keep_first_widths(count - lane);
#pragma unroll
    for (size_t half = 0; half < 2; ++half) {
      // Corrupt widths can run past the end; the reads must stay within the padding.
      position = std::min(position, end + 1);
      hn::StoreU(entries.get_bases(half) + read_offsets(bytes, entries.get_widths(half), position),
                 WordTag(), ranks + lane + half * kWordLaneCount);
    }
  }
  reader.set_position(position);
}

/// Returns the next `count` symbols, before their XOR masks.
HWY_INLINE Plane<int16_t> decode_coded_symbols(const SymbolModel& model, const uint8_t* contexts,
                                               size_t count, BitReader& reader) {
  Plane<int16_t> symbols(count);
  if (count == 0) return symbols;
  const Plane<uint8_t> terminators(count);
  decode_classes(model, contexts, count, reader, terminators.data(),
                 reinterpret_cast<uint16_t*>(symbols.data()));
  if (!model.code.ranked_symbols.empty())
    translate_symbols(model.symbol_of_rank.data(), symbols.data(), count);
  return symbols;
}

}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
