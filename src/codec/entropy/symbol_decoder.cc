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

/// Writes each group's mask of coded lanes and packs their contexts. Returns their number.
/// `kSparseCount` is the number of sparse levels in `level_bits`, or 2 for any higher number.
template <int kSparseCount>
size_t find_coded_lanes(const SymbolModel& model, const uint8_t* contexts, size_t count,
                        unsigned level_bits, const LevelBitmaps& bitmaps, uint64_t* group_masks,
                        uint8_t* coded_contexts) {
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

/// As add_prediction() in residual.h.
HWY_INLINE Words add_predictions(Words symbols, Words predictions) {
  const WordTag tag;
  const Words halves = hn::ShiftRight<1>(symbols);
#if FIDELIS_HAS_AVX512
  const Words residuals =
      hn::IfThenElse(hn::TestBit(symbols, hn::Set(tag, 1)), hn::Not(halves), halves);
#else
  const Words residuals = halves ^ (hn::Zero(tag) - (symbols & hn::Set(tag, 1)));
#endif
  return hn::IfThenElse(hn::Eq(predictions, hn::Zero(tag)), symbols, predictions + residuals);
}

/// Moves the coded symbols to their lanes. `kSkipsEmptyGroups` pays when nearly all are empty.
template <SymbolUse kUse, bool kHasXorMasks, bool kSkipsEmptyGroups = false>
void distribute_symbols(const SymbolModel& model, const uint8_t* contexts, size_t count,
                        const uint64_t* group_masks, const int16_t* coded_symbols,
                        int16_t* output) {
  const WordTag tag;
  for (size_t first = 0; first < count; first += kGroupSize) {
    const uint64_t coded_lanes = *group_masks++;
    if (kSkipsEmptyGroups && coded_lanes == 0) continue;
    HWY_ALIGN int16_t symbols[kGroupSize];
    expand_lanes(coded_symbols, coded_lanes, symbols);
    coded_symbols += std::popcount(coded_lanes);
    if constexpr (kHasXorMasks) apply_xor_masks(model, contexts + first, symbols, symbols);
#pragma unroll
    for (size_t lane = 0; lane < kGroupSize; lane += kWordLaneCount) {
      auto* lanes = reinterpret_cast<uint16_t*>(output + first + lane);
      const Words words = hn::Load(tag, reinterpret_cast<const uint16_t*>(symbols + lane));
      hn::StoreU(kUse == SymbolUse::kStore ? words : add_predictions(words, hn::LoadU(tag, lanes)),
                 tag, lanes);
    }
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
  constexpr bool kMaySkipGroups = kUse == SymbolUse::kAddPrediction;
  const auto distribute = model.has_xor_masks ? distribute_symbols<kUse, true>
                          : coded_count * kGroupSize * 4 < count
                              ? distribute_symbols<kUse, false, kMaySkipGroups>
                              : distribute_symbols<kUse, false>;
  distribute(model, contexts, count, group_masks.data(), coded_symbols.data(), output);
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

void decode_symbols(const SymbolModel& model, const uint8_t* contexts, size_t count,
                    BitReader& reader, SymbolUse use, int16_t* symbols) {
  FIDELIS_DISPATCH(decode_plane)(model, contexts, count, reader, use, symbols);
}

}  // namespace fidelis::codec
#endif
