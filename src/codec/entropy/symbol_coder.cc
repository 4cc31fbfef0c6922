#include "codec/entropy/symbol_coder.h"

#include "codec/entropy/residual.h"
#include "codec/entropy/rice_code.h"
#include "codec/simd/highway_targets.h"
#include "codec/simd/plane.h"

// NOLINTBEGIN(bugprone-suspicious-include)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/entropy/symbol_coder.cc"

#include <hwy/foreach_target.h>
// NOLINTEND(bugprone-suspicious-include)

#include "codec/entropy/class_code-inl.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {
namespace {

constexpr uint8_t kDenseLevelBit = 1;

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
/// level in one group.
template <typename Visitor>
HWY_INLINE void visit_sparse_levels(const GroupLookup& levels, unsigned level_bits, Visitor visit) {
  for (unsigned sparse_bits = level_bits & ~unsigned{kDenseLevelBit}; sparse_bits != 0;
       sparse_bits &= sparse_bits - 1) {
    visit(std::countr_zero(sparse_bits), levels.find_equal(sparse_bits & (0 - sparse_bits)));
  }
}

/// Whether a full group has one context, as most do when it depends only on the site. With few
/// sparse levels, the general code costs less than the branch.
HWY_INLINE bool is_uniform_group(const uint8_t* contexts, size_t remaining_count,
                                 unsigned level_bits) {
  if (std::popcount(level_bits / 2) <= 2 || remaining_count < kGroupSize) return false;
  const ByteTag tag;
  auto differences = hn::Zero(tag);
  for (size_t lane = 0; lane < kGroupSize; lane += kByteLaneCount) {
    differences =
        differences | (hn::LoadU(tag, contexts + lane) ^ hn::Set(tag, contexts[0] % kContextCount));
  }
  return hn::AllTrue(tag, hn::Eq(differences, hn::Zero(tag)));
}

/// For one group.
HWY_INLINE void apply_xor_masks(const SymbolModel& model, const uint8_t* contexts,
                                const int16_t* input, int16_t* output) {
  uint8_t masks[kGroupSize];
  GroupLookup(hn::LoadDup128(ByteTag(), model.xor_masks.data()), contexts).store_entries(masks);
  visit_lanes(kGroupSize, [&, input, output](size_t lane) {
    output[lane] = static_cast<int16_t>(input[lane] ^ masks[lane]);
  });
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

/// Sets bits below `max_bit_count`, and returns whether there are any. Clears the others if so.
HWY_INLINE bool read_gap_list(BitReader& reader, unsigned level, size_t max_bit_count,
                              const LevelBitmaps& bitmaps) {
  const auto [positions, gap_count] =
      read_position_list(reader, kGapLowBitCounts[level], max_bit_count);
  if (gap_count == 0) return false;
  bitmaps.clear_bitmap(level);
  uint8_t* bitmap = bitmaps.get_bitmap(level);
  // Two distant positions at a time, because neighbours often wait for the same byte.
  const size_t half_count = (gap_count + 1) / 2;
  for (size_t index = 0; index < half_count; ++index) {
    for (const uint32_t position : {positions[index], positions[gap_count - half_count + index]}) {
      bitmap[position / 8] |= 1U << position % 8;
    }
  }
  return true;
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
  if (!model.code.ranked_symbols.empty()) {
    translate_symbols(model.rank_of_symbol.data(), coded_symbols.data(), coded_count);
  }
  encode_classes(model, coded_contexts.data(), reinterpret_cast<uint16_t*>(coded_symbols.data()),
                 coded_count, writer);
}

/// Writes each group's mask of coded lanes and packs their contexts. Returns their number.
/// `kSparseCount` is the number of sparse levels in `level_bits`, or 2 for any higher number.
template <int kSparseCount>
HWY_INLINE size_t find_coded_lanes(const SymbolModel& model, const uint8_t* contexts, size_t count,
                                   unsigned level_bits, const LevelBitmaps& bitmaps,
                                   uint64_t* group_masks, uint8_t* coded_contexts) {
  const auto table = hn::LoadDup128(ByteTag(), model.level_bits.data());
  const unsigned first_level =
      std::countr_zero((level_bits & ~unsigned{kDenseLevelBit}) | 1U << (kLevelCount - 1));
  const uint8_t* first_bitmap = bitmaps.get_bitmap(first_level);
  size_t first_position = 0;
  size_t positions[kLevelCount] = {};
  size_t coded_count = 0;
  for (size_t lane = 0; lane < count; lane += kGroupSize) {
    if (kSparseCount > 1 && is_uniform_group(contexts + lane, count - lane, level_bits)) {
      const unsigned level = model.code.contexts[contexts[lane]].level;
      const uint64_t bits = load_bits(bitmaps.get_bitmap(level), positions[level]);
      // Only the levels of `level_bits` have a bitmap.
      const uint64_t coded_lanes =
          (bits | (0 - uint64_t{level == 0})) & (0 - uint64_t{level_bits >> level & 1});
      positions[level] += kGroupSize;
      *group_masks++ = coded_lanes;
      std::memcpy(coded_contexts + coded_count, contexts + lane, kGroupSize);
      coded_count += std::popcount(coded_lanes);
      continue;
    }
    const GroupLookup levels(table, contexts + lane);
    uint64_t coded_lanes = levels.find_equal(kDenseLevelBit);
    const auto add_lanes = [&](const uint8_t* bitmap, uint64_t lanes, size_t& position) HWY_ATTR {
      coded_lanes |= deposit_bits(load_bits(bitmap, position), lanes);
      position += std::popcount(lanes);
    };
    if constexpr (kSparseCount == 1) {
      add_lanes(first_bitmap, levels.find_equal(1U << first_level), first_position);
    } else if constexpr (kSparseCount > 1) {
      visit_sparse_levels(levels, level_bits, [&](unsigned level, uint64_t lanes) HWY_ATTR {
        add_lanes(bitmaps.get_bitmap(level), lanes, positions[level]);
      });
    }
    if (count - lane < kGroupSize) coded_lanes &= get_valid_lanes(lane, count);
    *group_masks++ = coded_lanes;
    compress_lanes(contexts + lane, coded_lanes, coded_contexts + coded_count);
    coded_count += std::popcount(coded_lanes);
  }
  return coded_count;
}

template <SymbolUse kUse, bool kHasXorMasks>
HWY_INLINE void distribute_symbols(const SymbolModel& model, const uint8_t* contexts, size_t count,
                                   const uint64_t* group_masks, const int16_t* coded_symbols,
                                   int16_t* output) {
  for (size_t first = 0; first < count; first += kGroupSize) {
    const uint64_t coded_lanes = *group_masks++;
    HWY_ALIGN int16_t symbols[kGroupSize];
    expand_lanes(coded_symbols, coded_lanes, symbols);
    coded_symbols += std::popcount(coded_lanes);
    if constexpr (kHasXorMasks) apply_xor_masks(model, contexts + first, symbols, symbols);
    visit_lanes(kGroupSize, [&, lanes = output + first](size_t lane) {
      lanes[lane] =
          kUse == SymbolUse::kStore ? symbols[lane] : add_prediction(symbols[lane], lanes[lane]);
    });
  }
}

template <SymbolUse kUse>
HWY_INLINE void decode_plane_as(const SymbolModel& model, const uint8_t* contexts, size_t count,
                                BitReader& reader, int16_t* output) {
  unsigned level_bits = find_levels(model, contexts, count);
  const LevelBitmaps bitmaps(count);
  for (unsigned level = 1; level < kLevelCount; ++level) {
    if ((level_bits >> level & 1) != 0 && !read_gap_list(reader, level, count, bitmaps))
      level_bits ^= 1U << level;
  }
  if (level_bits == 0 && !model.has_xor_masks) {
    if (kUse == SymbolUse::kStore) std::fill_n(output, count, 0);
    return;
  }
  const Plane<uint64_t> group_masks(count / kGroupSize);
  const Plane<uint8_t> coded_contexts(count);
  const int sparse_count = std::popcount(level_bits / 2);
  const size_t coded_count =
      (sparse_count == 0   ? find_coded_lanes<0>
       : sparse_count == 1 ? find_coded_lanes<1>
                           : find_coded_lanes<2>)(model, contexts, count, level_bits, bitmaps,
                                                  group_masks.data(), coded_contexts.data());
  const Plane<int16_t> coded_symbols =
      decode_coded_symbols(model, coded_contexts.data(), coded_count, reader);
  (model.has_xor_masks ? distribute_symbols<kUse, true>
                       : distribute_symbols<kUse, false>)(model, contexts, count,
                                                          group_masks.data(), coded_symbols.data(),
                                                          output);
}

void decode_plane(const SymbolModel& model, const uint8_t* contexts, size_t count,
                  BitReader& reader, SymbolUse use, int16_t* output) {
  if (use == SymbolUse::kStore)
    return decode_plane_as<SymbolUse::kStore>(model, contexts, count, reader, output);
  decode_plane_as<SymbolUse::kAddPrediction>(model, contexts, count, reader, output);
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

void decode_symbols(const SymbolModel& model, const uint8_t* contexts, size_t count,
                    BitReader& reader, SymbolUse use, int16_t* symbols) {
  FIDELIS_DISPATCH(decode_plane)(model, contexts, count, reader, use, symbols);
}

}  // namespace fidelis::codec
#endif
