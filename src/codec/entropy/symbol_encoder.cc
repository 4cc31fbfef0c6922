#include "codec/entropy/rice_code.h"
#include "codec/entropy/symbol_coder.h"
#include "codec/simd/highway_targets.h"

// NOLINTBEGIN(bugprone-suspicious-include)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/entropy/symbol_encoder.cc"
#include <hwy/foreach_target.h>
// NOLINTEND(bugprone-suspicious-include)

#include "codec/entropy/class_encoder-inl.h"
#include "codec/entropy/level_lanes-inl.h"
#include "codec/entropy/symbol_ranks-inl.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {
namespace {

/// For one group.
HWY_INLINE void apply_xor_masks(const SymbolModel& model, const uint8_t* contexts,
                                const int16_t* input, int16_t* output) {
  uint8_t masks[kGroupSize];
  GroupLookup(hn::LoadDup128(ByteTag(), model.xor_masks.data()), contexts).store_entries(masks);
  visit_lanes(kGroupSize, [&, input, output](size_t lane) {
    output[lane] = static_cast<int16_t>(input[lane] ^ masks[lane]);
  });
}

HWY_INLINE void write_gap_list(const uint8_t* bitmap, size_t bit_count, unsigned level,
                               BitWriter& writer) {
  const Plane<uint32_t> positions(bit_count);
  size_t gap_count = 0;
  for (size_t first = 0; first < bit_count; first += 64) {
    const auto bits = load_unaligned<uint64_t>(bitmap + first / 8);
    list_wide_bit_positions(bits, first, &positions[gap_count]);
    gap_count += std::popcount(bits);
  }
  writer.write_gamma(gap_count);
  write_rice_positions({positions.data(), gap_count}, kGapLowBitCounts[level], writer);
}

void encode_plane(const SymbolModel& model, const uint8_t* contexts, const int16_t* symbols,
                  size_t count, BitWriter& writer) {
  const unsigned level_bits = find_levels(model, contexts, count);
  if (level_bits == 0) return;
  const Plane<uint8_t> coded_contexts(count);
  const Plane<int16_t> coded_symbols(count);
  const LevelBitmaps bitmaps(count);
  BitCursor cursors[kLevelCount];
  for (unsigned level = 0; level < kLevelCount; ++level) {
    cursors[level] = BitCursor(bitmaps.get_bitmap(level));
  }
  size_t coded_count = 0;
  for (size_t lane = 0; lane < count; lane += kGroupSize) {
    // In a recorded plane the next sample follows, and comes from memory while this one is coded.
    __builtin_prefetch(contexts + count + lane, 0, 2);
    __builtin_prefetch(symbols + count + lane, 0, 2);
    __builtin_prefetch(symbols + count + lane + kGroupSize / 2, 0, 2);
    int16_t masked_symbols[kGroupSize + 1];
    const int16_t* group = symbols + lane;
    if (model.has_xor_masks) {
      apply_xor_masks(model, contexts + lane, group, masked_symbols);
      group = masked_symbols;
    }
    const uint64_t nonzero_lanes = find_nonzero_lanes(group);
    uint64_t coded_lanes = 0;
    if (is_uniform_group(contexts + lane, count - lane, level_bits)) {
      const unsigned level = model.code.contexts[contexts[lane]].level;
      cursors[level].write_bits(nonzero_lanes, kGroupSize);
      coded_lanes = level == 0 ? ~uint64_t{0} : nonzero_lanes;
    } else {
      const uint64_t valid_lanes = get_valid_lanes(lane, count);
      const GroupLookup levels(hn::LoadDup128(ByteTag(), model.level_bits.data()), contexts + lane);
      coded_lanes = levels.find_equal(kDenseLevelBit) & valid_lanes;
      visit_sparse_levels(levels, level_bits, [&](unsigned level, uint64_t lanes) HWY_ATTR {
        lanes &= valid_lanes;
        cursors[level].write_bits(extract_bits(nonzero_lanes, lanes), std::popcount(lanes));
        coded_lanes |= nonzero_lanes & lanes;
      });
    }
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
  translate_symbols(model.rank_of_symbol.data(), model.ranked_symbol_limit, coded_symbols.data(),
                    coded_count);
  encode_classes(model, coded_contexts.data(), reinterpret_cast<uint16_t*>(coded_symbols.data()),
                 coded_count, writer);
}

}  // namespace
}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace fidelis::codec {

void encode_symbols(const SymbolModel& model, const uint8_t* contexts, const int16_t* symbols,
                    size_t count, BitWriter& writer) {
  FIDELIS_DISPATCH(encode_plane)(model, contexts, symbols, count, writer);
}

}  // namespace fidelis::codec
#endif
