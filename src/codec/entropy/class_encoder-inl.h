// Writes the code of class_code-inl.h. Included once per Highway target.
#if defined(FIDELIS_CLASS_ENCODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef FIDELIS_CLASS_ENCODER_INL_H
#undef FIDELIS_CLASS_ENCODER_INL_H
#else
#define FIDELIS_CLASS_ENCODER_INL_H
#endif

#include "codec/entropy/class_code-inl.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {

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
    const auto look_up = [&](const auto& table) HWY_ATTR {
      return look_up_entries(table.data(), classes, lane_contexts);
    };
    const ByteVector widths = look_up(model.widths);
    const WordPair bases =
        join_bytes(look_up(model.base_low_bytes), look_up(model.base_high_bytes));
#pragma unroll
    for (size_t half = 0; half < 2; ++half) {
      hn::StoreU(halves[half] - bases[half], tag, ranks + lane + half * kWordLaneCount);
      hn::StoreU(get_width_masks(widen_half(widths, half)), tag,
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

}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
