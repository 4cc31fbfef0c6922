#include "codec/entropy/row_decoder.h"

#include "codec/entropy/rice_code.h"
#include "codec/simd/highway_targets.h"

// NOLINTBEGIN(bugprone-suspicious-include)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/entropy/row_decoder.cc"
#include <hwy/foreach_target.h>
// NOLINTEND(bugprone-suspicious-include)

#include "codec/entropy/class_code-inl.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {
namespace {

/// Positions are consumed in steps of this many, which most rows do not exceed.
constexpr size_t kStepCount = 32;

/// The non-zero lanes of one sparse level, numbered across that level's rows.
class LevelPositions {
 public:
  /// Returns the number of positions.
  HWY_INLINE size_t read_positions(BitReader& reader, unsigned level, size_t lane_count) {
    list_ = read_position_list(reader, kGapLowBitCounts[level], lane_count);
    if (list_.count == 0) list_.positions = Plane<uint32_t>(0);
    std::fill_n(&list_.positions[list_.count], kStepCount, INT32_MAX);
    next_ = list_.positions.data();
    return list_.count;
  }

  /// Writes the lanes and contexts of the level's next row, which starts at `first_lane`, and
  /// returns their number. May overwrite kStepCount more.
  HWY_INLINE size_t take_row(uint32_t first_lane, uint32_t sample_count, uint8_t context,
                             uint32_t* lanes, uint8_t* contexts) {
    const hn::CappedTag<int32_t, kStepCount> tag;
    const auto offsets = hn::Set(tag, first_lane - row_start_);
    row_start_ += sample_count;
    const auto ends = hn::Set(tag, row_start_);
    const auto* positions = reinterpret_cast<const int32_t*>(next_);
    size_t count = 0;
    for (size_t first = 0; count == first; first += kStepCount) {
      std::memset(contexts + first, context, kStepCount);
#pragma unroll
      for (size_t part = 0; part < kStepCount; part += hn::MaxLanes(tag)) {
        const auto vector = hn::LoadU(tag, positions + first + part);
        hn::StoreU(vector + offsets, tag, reinterpret_cast<int32_t*>(lanes + first + part));
        count += hn::CountTrue(tag, hn::Lt(vector, ends));
      }
    }
    next_ += count;
    return count;
  }

 private:
  PositionList list_;
  const uint32_t* next_ = nullptr;
  uint32_t row_start_ = 0;
};

using Levels = std::array<LevelPositions, kLevelCount>;

HWY_INLINE unsigned get_row_level(const SymbolModel& model, const CodedRows& coded, size_t index) {
  return model.code.contexts[coded.contexts[index] & (kContextCount - 1)].level;
}

/// Returns the number of coded symbols: those of the gap lists, and all of the dense rows.
HWY_INLINE size_t read_levels(const SymbolModel& model, const Grid& grid, const CodedRows& coded,
                              BitReader& reader, Levels& levels) {
  std::array<size_t, kLevelCount> row_counts{};
  for (size_t index = 0; index < coded.rows.size(); ++index)
    ++row_counts[get_row_level(model, coded, index)];
  size_t count = row_counts[0] * grid.sample_count;
  for (unsigned level = 1; level < kLevelCount; ++level) {
    if (row_counts[level] == 0) continue;
    count += levels[level].read_positions(reader, level, row_counts[level] * grid.sample_count);
  }
  return count;
}

/// A dense row, and the index of its first coded symbol.
struct DenseRow {
  uint32_t first_lane;
  uint32_t first_index;
};

void decode_rows(const SymbolModel& model, const Grid& grid, const CodedRows& coded,
                 BitReader& reader, int16_t* symbols) {
  Levels levels;
  const size_t coded_count = read_levels(model, grid, coded, reader, levels);
  const uint32_t sample_count = grid.sample_count;
  const Plane<uint32_t> lanes(coded_count);
  const Plane<uint8_t> contexts(coded_count);
  const Plane<DenseRow> dense_rows(coded.rows.size());
  size_t dense_count = 0;
  uint32_t count = 0;
  for (size_t index = 0; index < coded.rows.size(); ++index) {
    const uint8_t context = coded.contexts[index] & (kContextCount - 1);
    const uint32_t first_lane = grid.get_lane_count(coded.rows[index]);
    if (const unsigned level = get_row_level(model, coded, index); level != 0) {
      count += levels[level].take_row(first_lane, sample_count, context, &lanes[count],
                                      &contexts[count]);
      continue;
    }
    dense_rows[dense_count++] = {first_lane, count};
    std::memset(&contexts[count], context, sample_count);
    count += sample_count;
  }
  const Plane<int16_t> coded_symbols = decode_coded_symbols(model, contexts.data(), count, reader);
  const auto scatter_symbols = [=, lanes = lanes.data(), values = coded_symbols.data()](
                                   size_t first, size_t end) {
#pragma clang loop vectorize(disable) unroll_count(4)
    for (size_t index = first; index < end; ++index) symbols[lanes[index]] = values[index];
  };
  size_t next_index = 0;
  for (const DenseRow row : std::span(dense_rows.data(), dense_count)) {
    scatter_symbols(next_index, row.first_index);
    std::copy_n(&coded_symbols[row.first_index], sample_count, symbols + row.first_lane);
    next_index = row.first_index + sample_count;
  }
  scatter_symbols(next_index, count);
}

}  // namespace
}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace fidelis::codec {

void decode_sparse_rows(const SymbolModel& model, const Grid& grid, const CodedRows& coded,
                        BitReader& reader, int16_t* symbols) {
  FIDELIS_DISPATCH(decode_rows)(model, grid, coded, reader, symbols);
}

}  // namespace fidelis::codec
#endif
