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

/// Looks up SymbolModel's widths and bases for a vector of symbols.
class ClassTables {
 public:
  using WordTag = hn::CappedTag<uint16_t, 32>;
  using Words = hn::Vec<WordTag>;
  static constexpr size_t kLaneCount = hn::MaxLanes(WordTag());

  HWY_INLINE explicit ClassTables(const SymbolModel& model) : model_(model) {}

  static HWY_INLINE Words load_bytes(const uint8_t* bytes) {
    return hn::PromoteTo(WordTag(), hn::LoadU(hn::Rebind<uint8_t, WordTag>(), bytes));
  }

  /// `indexes` are `class * kContextCount + context`.
  HWY_INLINE Words get_widths(Words indexes) const {
#if FIDELIS_HAS_AVX512
    const uint8_t* table = model_.widths.data();
    return {_mm512_maskz_permutex2var_epi8(0x5555555555555555, _mm512_loadu_si512(table),
                                           indexes.raw, _mm512_loadu_si512(table + 64))};
#else
    return look_up_bytes(model_.widths.data(), indexes);
#endif
  }

  HWY_INLINE Words get_bases(Words indexes) const {
#if FIDELIS_HAS_AVX512
    const uint16_t* table = model_.bases.data();
    const auto look_up = [&](size_t first) HWY_ATTR {
      return _mm512_permutex2var_epi16(_mm512_loadu_si512(table + first), indexes.raw,
                                       _mm512_loadu_si512(table + first + 32));
    };
    return {_mm512_mask_blend_epi16(_mm512_test_epi16_mask(indexes.raw, _mm512_set1_epi16(64)),
                                    look_up(0), look_up(64))};
#else
    return look_up_bytes(model_.base_low_bytes.data(), indexes) |
           hn::ShiftLeft<8>(look_up_bytes(model_.base_high_bytes.data(), indexes));
#endif
  }

  /// Returns the bases of one class.
  HWY_INLINE Words get_class_bases(unsigned class_index, Words contexts) const {
    const size_t first = class_index * kContextCount;
#if FIDELIS_HAS_AVX512
    return {_mm512_permutexvar_epi16(
        contexts.raw, _mm512_zextsi256_si512(_mm256_loadu_epi16(&model_.bases[first])))};
#else
    const Words selectors = contexts | hn::Set(WordTag(), 0x8000);
    return shuffle_row(&model_.base_low_bytes[first], selectors) |
           hn::ShiftLeft<8>(shuffle_row(&model_.base_high_bytes[first], selectors));
#endif
  }

  /// Returns `(1 << widths) - 1`.
  static HWY_INLINE Words get_masks(Words widths) {
#if FIDELIS_HAS_AVX512
    return hn::Not(Words{_mm512_sllv_epi16(_mm512_set1_epi16(-1), widths.raw)});
#else
    alignas(16) static constexpr uint8_t kByteMasks[16] = {0, 1, 3, 7, 15, 31, 63, 127, 255};
    const Words eight = hn::Set(WordTag(), 8);
    const Words high_widths = hn::SaturatedSub(widths, eight);
    return shuffle_row(kByteMasks, (widths - high_widths) | hn::ShiftLeft<8>(high_widths));
#endif
  }

 private:
#if !FIDELIS_HAS_AVX512
  static HWY_INLINE Words shuffle_row(const uint8_t* row, Words selectors) {
    const hn::Repartition<uint8_t, WordTag> tag;
    return hn::BitCast(
        WordTag(), hn::TableLookupBytesOr0(hn::LoadDup128(tag, row), hn::BitCast(tag, selectors)));
  }

  static HWY_INLINE Words look_up_bytes(const uint8_t* table, Words indexes) {
    Words entries = hn::Zero(WordTag());
#pragma unroll
    for (uint16_t first = 0; first < kClassCount * kContextCount; first += kContextCount) {
      // Adding 0x70 sets the high bit, which selects 0, unless the index is in this row.
      const Words selectors = (indexes ^ hn::Set(WordTag(), first)) + hn::Set(WordTag(), 0x8070);
      entries = entries | shuffle_row(table + first, selectors);
    }
    return entries;
  }
#endif

  const SymbolModel& model_;
};

/// Appends the bits of `values` that `masks` select, 8 bytes at a time.
HWY_INLINE void write_masked_bits(const uint8_t* values, const uint8_t* masks, size_t size_bytes,
                                  BitCursor& cursor) {
  for (size_t offset = 0; offset < size_bytes; offset += 8) {
    const auto mask = load_unaligned<uint64_t>(masks + offset);
    cursor.write_bits(extract_bits(load_unaligned<uint64_t>(values + offset), mask),
                      std::popcount(mask));
  }
}

/// Overwrites `contexts` and `ranks`.
HWY_INLINE void encode_classes(const SymbolModel& model, uint8_t* contexts, uint16_t* ranks,
                               size_t count, BitWriter& writer) {
  using Words = ClassTables::Words;
  const ClassTables::WordTag tag;
  const hn::Rebind<uint8_t, ClassTables::WordTag> byte_tag;
  const hn::RebindToSigned<ClassTables::WordTag> signed_tag;
  const ClassTables tables(model);
  const Plane<uint16_t> offset_masks(count);
  const Plane<uint8_t> unary_masks(count);
  uint8_t* unary_codes = contexts;
  for (size_t lane = 0; lane < count; lane += ClassTables::kLaneCount) {
    const Words rank = hn::LoadU(tag, ranks + lane);
    const Words context = ClassTables::load_bytes(contexts + lane) & hn::Set(tag, 15);
    Words classes = hn::Zero(tag);
#pragma unroll
    for (unsigned index = 1; index < kClassCount; ++index) {
      const Words excess = hn::SaturatedSub(tables.get_class_bases(index, context), rank);
      classes = classes - hn::VecFromMask(tag, hn::Eq(excess, hn::Zero(tag)));
    }
    const Words indexes = hn::ShiftLeft<4>(classes) | context;
    hn::StoreU(rank - tables.get_bases(indexes), tag, ranks + lane);
    hn::StoreU(ClassTables::get_masks(tables.get_widths(indexes)), tag, &offset_masks[lane]);
    const Words zero_bits = ClassTables::get_masks(classes);
    const Words code = zero_bits + hn::Set(tag, 1);
    hn::StoreU(hn::DemoteTo(byte_tag, hn::BitCast(signed_tag, code)), byte_tag, unary_codes + lane);
    hn::StoreU(hn::DemoteTo(byte_tag, hn::BitCast(signed_tag, code | zero_bits)), byte_tag,
               &unary_masks[lane]);
  }
  std::fill_n(&unary_masks[count], 8, 0);
  std::fill_n(&offset_masks[count], 4, 0);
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
    if (found_count >= count) {
      const uint64_t last_bit = deposit_bits(uint64_t{1} << (count - 1), bits);
      return reader.set_position(start + offset + std::countr_zero(last_bit) + 1);
    }
    terminators += found_count;
    count -= found_count;
  }
  reader.set_failed();
}

/// Returns one field of `widths` bits per lane from bit `position` on, and advances `position`.
HWY_INLINE ClassTables::Words read_offsets(const uint8_t* bytes, ClassTables::Words widths,
                                           size_t& position) {
  const ClassTables::Words masks = ClassTables::get_masks(widths);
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
  const ClassTables::Words fields{
      _mm512_shrdv_epi16(_mm512_permutexvar_epi16(words, _mm512_loadu_si512(first)),
                         _mm512_permutexvar_epi16(words, _mm512_loadu_si512(first + 2)), starts)};
  return fields & masks;
#else
  const hn::Repartition<uint64_t, ClassTables::WordTag> quad_tag;
  HWY_ALIGN uint64_t quads[hn::MaxLanes(quad_tag)];
  hn::Store(hn::BitCast(quad_tag, masks), quad_tag, quads);
  for (uint64_t& quad : quads) {
    const uint64_t mask = quad;
    quad = deposit_bits(load_bits(bytes, position), mask);
    position += std::popcount(mask);
  }
  return hn::BitCast(ClassTables::WordTag(), hn::Load(quad_tag, quads));
#endif
}

/// `count` is positive. `terminators` is scratch space for `count + 1` bytes.
HWY_INLINE void decode_classes(const SymbolModel& model, const uint8_t* contexts, size_t count,
                               BitReader& reader, uint8_t* terminators, uint16_t* ranks) {
  using Words = ClassTables::Words;
  const ClassTables::WordTag tag;
  const ClassTables tables(model);
  terminators[0] = 0xff;
  read_terminators(reader, count, terminators + 1);
  const uint8_t* bytes = reader.get_bytes();
  const size_t end = reader.get_end_position();
  size_t position = reader.get_position();
  for (size_t lane = 0; lane < count; lane += ClassTables::kLaneCount) {
    const Words classes = ClassTables::load_bytes(terminators + lane + 1) +
                          hn::Not(ClassTables::load_bytes(terminators + lane));
    const Words indexes = (hn::ShiftLeft<4>(classes) | ClassTables::load_bytes(contexts + lane)) &
                          hn::Set(tag, kClassCount * kContextCount - 1);
    Words widths = tables.get_widths(indexes);
    if (count - lane < ClassTables::kLaneCount) {
      widths = hn::IfThenElseZero(hn::FirstN(tag, count - lane), widths);
    }
    if (position > end) [[unlikely]] {
      std::fill_n(ranks + lane, count - lane, 0);
      break;
    }
    hn::StoreU(tables.get_bases(indexes) + read_offsets(bytes, widths, position), tag,
               ranks + lane);
  }
  reader.set_position(position);
}

}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
