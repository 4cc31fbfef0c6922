#include "codec/entropy/symbol_coder.h"

#include "codec/entropy/rice_code.h"
#include "codec/simd/plane.h"

// NOLINTBEGIN(bugprone-suspicious-include)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/entropy/symbol_coder.cc"
#define HWY_WANT_AVX3_DL
#define HWY_DISABLED_TARGETS (HWY_SSE4 | HWY_AVX3)
#include <hwy/foreach_target.h>
// NOLINTEND(bugprone-suspicious-include)

#include "codec/entropy/class_code-inl.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {
namespace {

constexpr uint8_t kDenseLevelBit = 1;

/// The mask of the lanes below `count` in the group that starts at `lane`.
HWY_INLINE uint64_t get_valid_lanes(size_t lane, size_t count) {
  return count - lane >= kGroupSize ? ~uint64_t{0} : get_low_mask(count - lane);
}

/// Returns the union of the lanes' level bits.
HWY_INLINE unsigned find_levels(const SymbolModel& model, const uint8_t* contexts, size_t count) {
  const ByteTag tag;
  const auto table = hn::LoadDup128(tag, model.level_bits.data());
  auto levels = hn::Zero(tag);
  size_t lane = 0;
  for (; lane + kByteLaneCount <= count; lane += kByteLaneCount) {
    levels = levels | hn::TableLookupBytesOr0(table, hn::LoadU(tag, contexts + lane));
  }
  levels =
      levels | hn::IfThenElseZero(hn::FirstN(tag, count - lane),
                                  hn::TableLookupBytesOr0(table, hn::LoadU(tag, contexts + lane)));
  unsigned level_bits = 0;
  for (unsigned level = 0; level < kLevelCount; ++level) {
    level_bits |= unsigned{!hn::AllFalse(tag, hn::TestBit(levels, hn::Set(tag, 1U << level)))}
                  << level;
  }
  return level_bits;
}

/// Calls `visit(level, lanes)` for the sparse levels among `level_bits`, with the lanes of that
/// level in one group. Returns the dense lanes.
template <typename Visitor>
HWY_INLINE uint64_t visit_levels(const SymbolModel& model, const uint8_t* contexts,
                                 uint64_t valid_lanes, unsigned level_bits, Visitor visit) {
  const GroupLookup levels(model.level_bits.data(), contexts);
  unsigned sparse_bits = level_bits & ~unsigned{kDenseLevelBit};
  if (std::popcount(sparse_bits) > 3) {
    // When the context depends only on the site, most groups have one level.
    const uint8_t first_bit = contexts[0] == kSkippedContext ? 0 : model.level_bits[contexts[0]];
    if ((levels.find_equal(first_bit) | levels.find_equal(0)) == ~uint64_t{0})
      sparse_bits &= first_bit;
  }
  for (; sparse_bits != 0; sparse_bits &= sparse_bits - 1) {
    visit(std::countr_zero(sparse_bits),
          levels.find_equal(sparse_bits & (0 - sparse_bits)) & valid_lanes);
  }
  return levels.find_equal(kDenseLevelBit) & valid_lanes;
}

HWY_INLINE void apply_xor_masks(const SymbolModel& model, const uint8_t* contexts,
                                const int16_t* input, size_t count, int16_t* output) {
  for (size_t first = 0; first < count; first += kGroupSize) {
    uint8_t masks[kGroupSize];
    GroupLookup(model.xor_masks.data(), contexts + first).store_entries(masks);
#pragma clang loop vectorize(assume_safety)
    for (size_t lane = 0; lane < kGroupSize; ++lane) {
      output[first + lane] = static_cast<int16_t>(input[first + lane] ^ masks[lane]);
    }
  }
}

/// One bit per lane of each sparse level, set where the symbol is not 0.
class LevelBitmaps {
 public:
  explicit LevelBitmaps(size_t lane_count)
      : size_bytes_(round_up(lane_count, 64) / 8 + 16), bytes_(size_bytes_ * kLevelCount) {}

  uint8_t* get_bitmap(unsigned level) const { return &bytes_[level * size_bytes_]; }
  void clear_bitmap(unsigned level) const { std::memset(get_bitmap(level), 0, size_bytes_); }

 private:
  size_t size_bytes_;
  Plane<uint8_t> bytes_;
};

HWY_INLINE void write_gap_list(const uint8_t* bitmap, size_t bit_count, unsigned level,
                               BitWriter& writer) {
  const Plane<uint32_t> gaps(bit_count);
  size_t gap_count = 0;
  size_t next_position = 0;
  for (size_t first = 0; first < bit_count; first += 64) {
    for (auto bits = load_unaligned<uint64_t>(bitmap + first / 8); bits != 0; bits &= bits - 1) {
      const size_t position = first + std::countr_zero(bits);
      gaps[gap_count++] = position - next_position;
      next_position = position + 1;
    }
  }
  writer.write_gamma(gap_count);
  write_rice_array({gaps.data(), gap_count}, kGapLowBitCounts[level], writer);
}

/// Sets bits below `max_bit_count` in a cleared bitmap, and returns how many.
HWY_INLINE size_t read_gap_list(BitReader& reader, unsigned level, size_t max_bit_count,
                                uint8_t* bitmap) {
  const size_t gap_count = reader.read_gamma();
  if (gap_count > max_bit_count) reader.set_failed();
  if (gap_count == 0 || reader.has_failed()) return 0;
  const Plane<uint32_t> gaps(gap_count);
  read_rice_array(reader, kGapLowBitCounts[level], {gaps.data(), gap_count});
  size_t position = 0;
  for (size_t index = 0; index < gap_count; ++index, ++position) {
    position += gaps[index];
    if (position >= max_bit_count) {
      reader.set_failed();
      break;
    }
    bitmap[position / 8] |= 1U << position % 8;
  }
  return gap_count;
}

void encode_plane(const SymbolModel& model, const uint8_t* contexts, const int16_t* symbols,
                  size_t count, BitWriter& writer) {
  const unsigned level_bits = find_levels(model, contexts, count);
  if (level_bits == 0) return;
  const Plane<uint8_t> coded_contexts(count);
  const Plane<int16_t> coded_symbols(count);
  const LevelBitmaps bitmaps(count);
  BitCursor cursors[kLevelCount];
  for (unsigned level = 1; level < kLevelCount; ++level) {
    cursors[level] = BitCursor(bitmaps.get_bitmap(level));
  }
  size_t coded_count = 0;
  for (size_t lane = 0; lane < count; lane += kGroupSize) {
    int16_t masked_symbols[kGroupSize + 1];
    const int16_t* group = symbols + lane;
    if (model.has_xor_masks) {
      apply_xor_masks(model, contexts + lane, group, kGroupSize, masked_symbols);
      group = masked_symbols;
    }
    const uint64_t nonzero_lanes = find_nonzero_lanes(group);
    uint64_t coded_lanes = 0;
    const uint64_t dense_lanes = visit_levels(
        model, contexts + lane, get_valid_lanes(lane, count), level_bits,
        [&](unsigned level, uint64_t lanes) HWY_ATTR {
          cursors[level].write_bits(extract_bits(nonzero_lanes, lanes), std::popcount(lanes));
          coded_lanes |= nonzero_lanes & lanes;
        });
    coded_lanes |= dense_lanes;
    compress_lanes(contexts + lane, coded_lanes, &coded_contexts[coded_count]);
    compress_lanes(group, coded_lanes, &coded_symbols[coded_count]);
    coded_count += std::popcount(coded_lanes);
  }
  for (unsigned level = 1; level < kLevelCount; ++level) {
    if ((level_bits >> level & 1) == 0) continue;
    const uint8_t* bitmap = bitmaps.get_bitmap(level);
    write_gap_list(bitmap, cursors[level].flush_bits(bitmap), level, writer);
  }
  if (coded_count == 0) return;
  if (!model.code.ranked_symbols.empty()) {
    translate_symbols(model.rank_of_symbol.data(), coded_symbols.data(), coded_count);
  }
  encode_classes(model, coded_contexts.data(), reinterpret_cast<uint16_t*>(coded_symbols.data()),
                 coded_count, writer);
}

/// Decodes the lanes of `level_bits`; `bitmaps` has those of its sparse levels.
HWY_INLINE void decode_coded_lanes(const SymbolModel& model, const uint8_t* contexts, size_t count,
                                   unsigned level_bits, const LevelBitmaps& bitmaps,
                                   BitReader& reader, int16_t* symbols) {
  const Plane<uint64_t> group_masks(count / kGroupSize);
  const Plane<uint8_t> coded_contexts(count);
  size_t positions[kLevelCount] = {};
  size_t coded_count = 0;
  for (size_t lane = 0; lane < count; lane += kGroupSize) {
    uint64_t coded_lanes = 0;
    const uint64_t dense_lanes =
        visit_levels(model, contexts + lane, get_valid_lanes(lane, count), level_bits,
                     [&](unsigned level, uint64_t lanes) HWY_ATTR {
                       coded_lanes |= deposit_bits(
                           load_bits(bitmaps.get_bitmap(level), positions[level]), lanes);
                       positions[level] += std::popcount(lanes);
                     });
    coded_lanes |= dense_lanes;
    group_masks[lane / kGroupSize] = coded_lanes;
    compress_lanes(contexts + lane, coded_lanes, &coded_contexts[coded_count]);
    coded_count += std::popcount(coded_lanes);
  }
  const Plane<uint8_t> terminators(coded_count);
  const Plane<int16_t> coded_symbols(coded_count);
  if (coded_count != 0) {
    decode_classes(model, coded_contexts.data(), coded_count, reader, terminators.data(),
                   reinterpret_cast<uint16_t*>(coded_symbols.data()));
  }
  if (!model.code.ranked_symbols.empty()) {
    translate_symbols(model.symbol_of_rank.data(), coded_symbols.data(), coded_count);
  }
  const int16_t* next_symbol = coded_symbols.data();
  for (size_t lane = 0; lane < count; lane += kGroupSize) {
    const uint64_t coded_lanes = group_masks[lane / kGroupSize];
    expand_lanes(next_symbol, coded_lanes, symbols + lane);
    next_symbol += std::popcount(coded_lanes);
  }
}

void decode_plane(const SymbolModel& model, const uint8_t* contexts, size_t count,
                  BitReader& reader, int16_t* symbols) {
  unsigned level_bits = find_levels(model, contexts, count);
  const LevelBitmaps bitmaps(count);
  for (unsigned level = 1; level < kLevelCount; ++level) {
    if ((level_bits >> level & 1) == 0) continue;
    bitmaps.clear_bitmap(level);
    if (read_gap_list(reader, level, count, bitmaps.get_bitmap(level)) == 0) {
      level_bits ^= 1U << level;
    }
  }
  if (level_bits == 0) {
    std::fill_n(symbols, count, 0);
  } else {
    decode_coded_lanes(model, contexts, count, level_bits, bitmaps, reader, symbols);
  }
  if (model.has_xor_masks) apply_xor_masks(model, contexts, symbols, count, symbols);
}

}  // namespace
}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace fidelis::codec {
namespace {

// get_simd_level() replaces HWY_DYNAMIC_DISPATCH, so that one setting governs all vector code.
template <typename Function>
Function choose_target(Function baseline, std::type_identity_t<Function> avx2,
                       std::type_identity_t<Function> avx512) {
  const Function functions[] = {baseline, avx2, avx512};
  const Function function = functions[static_cast<size_t>(get_simd_level())];
  return function != nullptr ? function : baseline;
}

}  // namespace

void encode_symbols(const SymbolModel& model, const uint8_t* contexts, const int16_t* symbols,
                    size_t count, BitWriter& writer) {
  choose_target(&HWY_STATIC_DISPATCH(encode_plane), HWY_CHOOSE_AVX2(encode_plane),
                HWY_CHOOSE_AVX3_DL(encode_plane))(model, contexts, symbols, count, writer);
}

void decode_symbols(const SymbolModel& model, const uint8_t* contexts, size_t count,
                    BitReader& reader, int16_t* symbols) {
  choose_target(&HWY_STATIC_DISPATCH(decode_plane), HWY_CHOOSE_AVX2(decode_plane),
                HWY_CHOOSE_AVX3_DL(decode_plane))(model, contexts, count, reader, symbols);
}

}  // namespace fidelis::codec
#endif
