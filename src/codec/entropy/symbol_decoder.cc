#include "codec/entropy/rice_code.h"
#include "codec/entropy/symbol_coder.h"
#include "codec/simd/highway_targets.h"

// NOLINTBEGIN(bugprone-suspicious-include)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/entropy/symbol_decoder.cc"
#include <hwy/foreach_target.h>
// NOLINTEND(bugprone-suspicious-include)

#include "codec/entropy/class_decoder-inl.h"
#include "codec/entropy/level_lanes-inl.h"
#include "codec/entropy/symbol_ranks-inl.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {
namespace {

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

/// A plane whose gap lists have been read.
struct CodedPlane {
  const uint8_t* contexts;
  size_t count;
  /// For each group, the lanes that have a class.
  uint64_t* group_masks;
  size_t coded_count;
};

/// Writes the masks of `plane`, and returns the number of its coded lanes. `kSparseCount` is the
/// number of sparse levels in `level_bits`, or 2 for any higher number.
template <int kSparseCount>
size_t find_coded_lanes(const SymbolModel& model, unsigned level_bits, const LevelBitmaps& bitmaps,
                        CodedPlane plane) {
  const auto table = hn::LoadDup128(ByteTag(), model.level_bits.data());
  const unsigned first_level =
      std::countr_zero((level_bits & ~unsigned{kDenseLevelBit}) | 1U << (kLevelCount - 1));
  const uint8_t* first_bitmap = bitmaps.get_bitmap(first_level);
  size_t first_position = 0;
  size_t positions[kLevelCount] = {};
  uint64_t* mask = plane.group_masks;
  size_t coded_count = 0;
#pragma clang loop unroll(disable)
  for (size_t lane = 0; lane < plane.count;
       lane += kGroupSize, coded_count += std::popcount(*mask++)) {
    const uint8_t* contexts = plane.contexts + lane;
    if (kSparseCount > 1 && is_uniform_group(contexts, plane.count - lane, level_bits)) {
      const unsigned level = model.code.contexts[*contexts].level;
      const uint64_t bits = load_bits(bitmaps.get_bitmap(level), positions[level]);
      // Only the levels of `level_bits` have a bitmap.
      *mask = (bits | (0 - uint64_t{level == 0})) & (0 - uint64_t{level_bits >> level & 1});
      positions[level] += kGroupSize;
      continue;
    }
    const GroupLookup levels(table, contexts);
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
    *mask = coded_lanes;
  }
  const uint64_t last_lanes = *--mask;
  *mask &= get_valid_lanes((plane.count - 1) / kGroupSize * kGroupSize, plane.count);
  return coded_count - std::popcount(last_lanes ^ *mask);
}

/// As add_prediction() in residual.h.
HWY_INLINE Words add_predictions(Words symbols, Words predictions) {
  const WordTag tag;
  const Words residuals =
      hn::ShiftRight<1>(symbols) ^ (hn::Zero(tag) - (symbols & hn::Set(tag, 1)));
  return hn::IfThenElse(hn::Eq(predictions, hn::Zero(tag)), symbols, predictions + residuals);
}

template <SymbolUse kUse>
HWY_INLINE void use_symbols(WordPair symbols, int16_t* output) {
  if constexpr (kUse == SymbolUse::kAddPrediction) {
    const WordPair predictions = load_words(output);
    symbols = {add_predictions(symbols[0], predictions[0]),
               add_predictions(symbols[1], predictions[1])};
  }
  store_words(symbols, output);
}

#if FIDELIS_HAS_AVX512
/// Decodes every lane in one pass. For a mostly coded plane without XOR masks, and with few ranks.
/// Without an instruction that expands bytes, this is no faster than decode_packed_lanes().
template <SymbolUse kUse>
void decode_all_lanes(const SymbolModel& __restrict model, CodedPlane plane, BitReader& reader,
                      int16_t* __restrict output) {
  const UnaryClasses classes(reader, plane.coded_count);
  const uint8_t* parsed = classes.get_parsed_bytes();
  const bool has_ranks = model.ranked_symbol_limit != 0;
  RankReader rank_reader(model, reader);
  const auto look_up_classes = [&](size_t lane) HWY_ATTR {
    const uint64_t mask = plane.group_masks[lane / kGroupSize];
    const ByteVector lane_classes = UnaryParser::expand_classes(parsed, mask);
    parsed += std::popcount(mask);
    return rank_reader.look_up_classes(lane_classes, hn::LoadU(ByteTag(), plane.contexts + lane),
                                       make_mask(mask));
  };
  const auto use_ranks = [&](WordPair ranks, size_t lane) HWY_ATTR {
    if (has_ranks)
      ranks = translate_words<kFewRankedSymbolCount>(model.symbol_of_rank.data(), ranks);
    use_symbols<kUse>(ranks, output + lane);
  };
  // One vector's latency exceeds what the CPU overlaps by itself, so three are in flight.
  WordPair ranks = rank_reader.read_ranks(look_up_classes(0));
  RankReader::Classes next_classes = look_up_classes(kByteLaneCount);
  size_t lane = 0;
  for (; lane + kByteLaneCount < plane.count; lane += kByteLaneCount) {
    const RankReader::Classes current = next_classes;
    next_classes = look_up_classes(lane + 2 * kByteLaneCount);
    const WordPair previous = ranks;
    ranks = rank_reader.read_ranks(current);
    use_ranks(previous, lane);
  }
  use_ranks(ranks, lane);
  reader.set_position(rank_reader.get_position());
}
#endif

/// Returns the symbols of the coded lanes, which are all in `groups`, before their XOR masks.
Plane<int16_t> decode_coded_lanes(const SymbolModel& model, CodedPlane plane,
                                  std::span<const uint32_t> groups, BitReader& reader) {
  const size_t count = plane.coded_count;
  Plane<int16_t> symbol_plane(count);
  if (count == 0) return symbol_plane;
  const Plane<uint8_t> context_plane(count);
  uint8_t* contexts = context_plane.data();
  for (uint8_t* next = contexts; const size_t group : groups) {
    const uint64_t mask = plane.group_masks[group];
    compress_lanes(plane.contexts + group * kGroupSize, mask, next);
    next += std::popcount(mask);
  }
  const UnaryClasses classes(reader, count);
  RankReader rank_reader(model, reader);
  int16_t* symbols = symbol_plane.data();
  for (size_t lane = 0; lane < count; lane += kByteLaneCount) {
    store_words(rank_reader.read_ranks(rank_reader.look_up_classes(
                    UnaryParser::load_classes(classes.get_parsed_bytes() + lane),
                    hn::LoadU(ByteTag(), contexts + lane), mask_first_lanes(count - lane))),
                symbols + lane);
  }
  reader.set_position(rank_reader.get_position());
  translate_symbols(model.symbol_of_rank.data(), model.ranked_symbol_limit, symbols, count);
  return symbol_plane;
}

/// Decodes only the coded lanes, and then moves their symbols to the groups that change.
template <SymbolUse kUse, bool kHasXorMasks>
void decode_packed_lanes(const SymbolModel& model, CodedPlane plane, BitReader& reader,
                         int16_t* output) {
  const uint32_t group_count = (plane.count + kGroupSize - 1) / kGroupSize;
  const Plane<uint32_t> group_plane(group_count);
  uint32_t* end = group_plane.data();
  for (uint32_t group = 0; group < group_count; ++group) {
    *end = group;
    end += kUse == SymbolUse::kStore || kHasXorMasks || plane.group_masks[group] != 0;
  }
  const std::span<const uint32_t> groups(group_plane.data(), end);
  const Plane<int16_t> coded_symbols = decode_coded_lanes(model, plane, groups, reader);
  const ByteVector xor_masks = hn::LoadDup128(ByteTag(), model.xor_masks.data());
  const int16_t* next = coded_symbols.data();
  for (const size_t group : groups) {
    const uint64_t mask = plane.group_masks[group];
#pragma unroll
    for (size_t offset = 0; offset < kGroupSize; offset += kByteLaneCount) {
      const size_t lane = group * kGroupSize + offset;
      WordPair symbols;
#pragma unroll
      for (size_t half = 0; half < 2; ++half) {
        const uint64_t bits =
            mask >> (offset + half * kWordLaneCount) & get_low_mask(kWordLaneCount);
        symbols[half] = expand_words(next, bits);
        next += std::popcount(bits);
        if constexpr (!kHasXorMasks) continue;
        const ByteVector contexts = hn::LoadU(ByteTag(), plane.contexts + lane);
        symbols[half] =
            symbols[half] ^ widen_half(hn::TableLookupBytesOr0(xor_masks, contexts), half);
      }
      use_symbols<kUse>(symbols, output + lane);
    }
  }
}

template <SymbolUse kUse>
HWY_INLINE void decode_lanes(const SymbolModel& model, CodedPlane plane, BitReader& reader,
                             int16_t* output) {
  if (model.has_xor_masks) return decode_packed_lanes<kUse, true>(model, plane, reader, output);
#if FIDELIS_HAS_AVX512
  if (plane.coded_count * 3 > plane.count * 2 && model.ranked_symbol_limit <= kFewRankedSymbolCount)
    return decode_all_lanes<kUse>(model, plane, reader, output);
#endif
  decode_packed_lanes<kUse, false>(model, plane, reader, output);
}

void decode_plane(const SymbolModel& model, const uint8_t* contexts, size_t count,
                  BitReader& reader, SymbolUse use, int16_t* output) {
  if (count == 0) return;
  unsigned level_bits = find_levels(model, contexts, count);
  const LevelBitmaps bitmaps(count);
  for (unsigned level = 1; level < kLevelCount; ++level) {
    if ((level_bits >> level & 1) != 0 && !read_gap_list(reader, level, count, bitmaps))
      level_bits ^= 1U << level;
  }
  if (level_bits == 0 && !model.has_xor_masks) {
    if (use == SymbolUse::kStore) std::fill_n(output, count, 0);
    return;
  }
  const Plane<uint64_t> group_masks(count / kGroupSize);
  CodedPlane plane{contexts, count, group_masks.data()};
  const int sparse_count = std::popcount(level_bits / 2);
  plane.coded_count =
      (sparse_count == 0   ? find_coded_lanes<0>
       : sparse_count == 1 ? find_coded_lanes<1>
                           : find_coded_lanes<2>)(model, level_bits, bitmaps, plane);
  if (use == SymbolUse::kStore)
    return decode_lanes<SymbolUse::kStore>(model, plane, reader, output);
  decode_lanes<SymbolUse::kAddPrediction>(model, plane, reader, output);
}

}  // namespace
}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace fidelis::codec {

void decode_symbols(const SymbolModel& model, const uint8_t* contexts, size_t count,
                    BitReader& reader, SymbolUse use, int16_t* symbols) {
  FIDELIS_DISPATCH(decode_plane)(model, contexts, count, reader, use, symbols);
}

}  // namespace fidelis::codec
#endif
