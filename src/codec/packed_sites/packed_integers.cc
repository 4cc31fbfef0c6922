#include "codec/packed_sites/packed_integers.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "codec/packed_sites/bit_packing.h"

namespace fidelis::packed_sites {
namespace {

/// How a value becomes the unsigned residual that is packed. All arithmetic is modulo 2^32.
enum class Transform : uint8_t {
  /// value - base.
  kOffset,
  /// zigzag(value - base).
  kCentered,
  /// zigzag(value - previous value), where the base precedes the first.
  kDelta,
};
constexpr uint32_t kTransformBits = 2;

/// How a level lists the values that have higher bits.
enum class OutlierForm : uint8_t { kNone, kBitmap, kGaps };
constexpr uint32_t kOutlierFormShift = 6;
constexpr uint32_t kMaxWidthBits = 32;
constexpr uint32_t kMaxLevelCount = 4;

/// The widths are chosen from a sample.
constexpr size_t kMinSampleCount = 40;
constexpr size_t kMaxSampleStep = 15;
constexpr size_t kMinSplitBits = 256;
constexpr size_t kMedianSampleCount = 15;
/// What an encoding that decodes slower has to save, in bits per value.
constexpr float kLevelPenaltyBits = 0.2F;
constexpr float kCenteredPenaltyBits = 0.1F;
constexpr float kDeltaPenaltyBits = 2;
constexpr float kLevelHeaderBits = 40;

/// Reading values one by one is faster than unpacking all if at most 1 in this many is selected.
constexpr size_t kMinSparseFactor = 16;

uint32_t fold_sign(uint32_t value) { return (value << 1) ^ (0 - (value >> 31)); }
uint32_t unfold_sign(uint32_t value) { return (value >> 1) ^ (0 - (value & 1)); }

/// Estimates the bits per outlier of a list of gaps.
float estimate_gap_bits(float outlier_fraction) {
  // 2 more than the bit width of the mean gap, from the exponent of its reciprocal.
  return static_cast<float>(129 - (std::bit_cast<int32_t>(outlier_fraction) >> 23));
}

struct LevelChoice {
  uint32_t width_bits;
  float bits_per_value;
};

/// `get_residual(index)` has at most `max_width_bits`.
template <typename Function>
LevelChoice choose_level(size_t count, uint32_t max_width_bits, const Function& get_residual) {
  // Odd, so that it does not follow the period of a vector's elements.
  const size_t step = std::min(count / kMinSampleCount, kMaxSampleStep) | 1;
  std::array<uint32_t, kMaxWidthBits + 1> histogram{};
  uint32_t sample_count = 0;
  for (size_t index = 0; index < count; index += step, ++sample_count) {
    ++histogram[std::bit_width(get_residual(index))];
  }
  LevelChoice best{max_width_bits, static_cast<float>(max_width_bits)};
  const float weight = 1.0F / static_cast<float>(sample_count);
  const float fixed_bits = kLevelPenaltyBits + (kLevelHeaderBits / static_cast<float>(count));
  // The sample may lack the widest value.
  float outlier_fraction = 1.0F / static_cast<float>(count);
  float high_bits = 0;
  for (uint32_t width = max_width_bits; width-- > 0 && outlier_fraction < 0.6F;) {
    outlier_fraction += static_cast<float>(histogram[width + 1]) * weight;
    high_bits += outlier_fraction;
    const float next_level_bits =
        std::min(high_bits + outlier_fraction,
                 outlier_fraction * static_cast<float>(max_width_bits - width));
    const float bits = static_cast<float>(width) + fixed_bits + next_level_bits +
                       std::min(1.0F, outlier_fraction * estimate_gap_bits(outlier_fraction));
    if (bits < best.bits_per_value) best = {width, bits};
  }
  return best;
}

void append_level(Bytes& output, std::span<const uint32_t> values, uint32_t level_index);

void append_outlier_gaps(Bytes& output, std::span<const uint64_t> bitmap, size_t outlier_count,
                         uint32_t level_index) {
  const Integers gaps(outlier_count);
  uint32_t* next_gap = gaps.data();
  uint32_t run_start = 0;
  for (size_t word_index = 0; word_index < bitmap.size(); ++word_index) {
    for (uint64_t word = bitmap[word_index]; word != 0; word &= word - 1) {
      const uint32_t index = (64 * word_index) + std::countr_zero(word);
      *next_gap++ = index - std::exchange(run_start, index + 1);
    }
  }
  append_varint(output, outlier_count);
  append_level(output, gaps, level_index + 1);
}

/// `width_bits` is less than the width of the largest value.
void append_level_with_outliers(Bytes& output, std::span<const uint32_t> values,
                                uint32_t width_bits, uint32_t level_index) {
  const ScratchArray<uint64_t> bitmap((values.size() + 63) / 64);
  auto* const bitmap_bytes = reinterpret_cast<uint8_t*>(bitmap.data());
  bitmap[bitmap.size() - 1] = 0;
  Integers high_bits(values.size());
  high_bits.truncate_elements(split_high_bits(values, width_bits, bitmap_bytes, high_bits.data()));
  const uint32_t min_high_bits = codec::run_vectorized([values = high_bits.get_span()] {
    uint32_t minimum = UINT32_MAX;
    for (const uint32_t value : values) minimum = value < minimum ? value : minimum;
    for (uint32_t& value : values) value -= minimum;
    return minimum;
  });
  const float fraction = static_cast<float>(high_bits.size()) / static_cast<float>(values.size());
  const OutlierForm form =
      fraction * estimate_gap_bits(fraction) < 1 ? OutlierForm::kGaps : OutlierForm::kBitmap;
  output.push_back(width_bits | (static_cast<uint32_t>(form) << kOutlierFormShift));
  append_packed_bits(output, values, width_bits);
  if (form == OutlierForm::kBitmap) {
    append_bytes(output, {bitmap_bytes, get_packed_size(values.size(), 1)});
  } else {
    append_outlier_gaps(output, bitmap, high_bits.size(), level_index);
  }
  append_varint(output, min_high_bits);
  append_level(output, high_bits, level_index + 1);
}

void append_level(Bytes& output, std::span<const uint32_t> values, uint32_t level_index) {
  const uint32_t max_width_bits = std::bit_width(find_maximum(values));
  // A further level would save a few bytes at most.
  const bool is_short = values.size() * max_width_bits < kMinSplitBits;
  if (!is_short && level_index + 1 < kMaxLevelCount) {
    const LevelChoice choice =
        choose_level(values.size(), max_width_bits, [&](size_t index) { return values[index]; });
    if (choice.width_bits < max_width_bits) {
      return append_level_with_outliers(output, values, choice.width_bits, level_index);
    }
  }
  output.push_back(max_width_bits);
  append_packed_bits(output, values, max_width_bits);
}

uint32_t estimate_median(std::span<const uint32_t> values) {
  std::array<int32_t, kMedianSampleCount> sample{};
  for (size_t index = 0; index < sample.size(); ++index) {
    sample[index] = static_cast<int32_t>(values[index * values.size() / sample.size()]);
  }
  // Counting the ranks takes no branch, and so less time than sorting.
  int32_t median = INT32_MAX;
  for (const int32_t candidate : sample) {
    uint32_t rank = 0;
    for (const int32_t value : sample) rank += value <= candidate ? 1 : 0;
    median = std::min(median, rank > sample.size() / 2 ? candidate : INT32_MAX);
  }
  return median;
}

std::pair<Transform, uint32_t> choose_transform(std::span<const uint32_t> values, uint32_t minimum,
                                                uint32_t maximum) {
  std::pair best(Transform::kOffset, minimum);
  const uint32_t range_bits = std::bit_width(maximum - minimum);
  if (values.size() * range_bits < kMinSplitBits) return best;
  float best_bits = choose_level(values.size(), range_bits, [&](size_t index) {
                      return values[index] - minimum;
                    }).bits_per_value;
  const auto try_transform = [&](Transform transform, uint32_t base, float penalty_bits,
                                 const auto& get_difference) {
    const float bits =
        choose_level(values.size(), std::min(range_bits + 1, kMaxWidthBits), [&](size_t index) {
          return fold_sign(get_difference(index));
        }).bits_per_value;
    if (bits + penalty_bits >= best_bits) return;
    best_bits = bits + penalty_bits;
    best = {transform, base};
  };
  if (const uint32_t median = estimate_median(values); median != minimum) {
    try_transform(Transform::kCentered, median, kCenteredPenaltyBits,
                  [&](size_t index) { return values[index] - median; });
  }
  if (best_bits > 4 * kDeltaPenaltyBits) {
    try_transform(Transform::kDelta, values[0], kDeltaPenaltyBits,
                  [&](size_t index) { return index == 0 ? 0 : values[index] - values[index - 1]; });
  }
  return best;
}

Status read_level(ByteReader& reader, uint32_t level_index, uint32_t addend,
                  std::span<uint32_t> values);

size_t count_bits(ByteSpan bitmap) {
  size_t count = 0;
  size_t offset = 0;
  for (; offset + sizeof(uint64_t) <= bitmap.size(); offset += sizeof(uint64_t))
    count += std::popcount(load_unaligned<uint64_t>(&bitmap[offset]));
  for (const uint8_t byte : bitmap.subspan(offset)) count += std::popcount(byte);
  return count;
}

/// One level of `count` > 0 values.
struct Level {
  static Result<Level> read_header(ByteReader& reader, uint32_t level_index, size_t count) {
    const auto header = reader.read_fixed<uint8_t>();
    Level level{.width_bits = header % (1U << kOutlierFormShift),
                .form = static_cast<OutlierForm>(header >> kOutlierFormShift)};
    level.packed = reader.read_bytes(get_packed_size(count, level.width_bits));
    const bool allows_outliers =
        level_index + 1 < kMaxLevelCount && level.width_bits < kMaxWidthBits;
    if (reader.has_failed() || level.width_bits > kMaxWidthBits ||
        level.form > (allows_outliers ? OutlierForm::kGaps : OutlierForm::kNone)) {
      return make_site_corruption_error("integer level");
    }
    if (level.form == OutlierForm::kBitmap) FIDELIS_TRY(level.read_bitmap(reader, count));
    if (level.form == OutlierForm::kGaps) FIDELIS_TRY(level.read_gaps(reader, level_index, count));
    if (level.form != OutlierForm::kNone) level.min_high_bits = reader.read_varint();
    return level;
  }

  Status read_bitmap(ByteReader& reader, size_t count) {
    bitmap = reader.read_bytes(get_packed_size(count, 1));
    outlier_count = count_bits(bitmap);
    if (outlier_count == 0 || bitmap.back() >> ((count - 1) % 8) > 1) {
      return make_site_corruption_error("outlier bitmap");
    }
    return {};
  }

  Status read_gaps(ByteReader& reader, uint32_t level_index, size_t count) {
    outlier_count = reader.read_varint();
    if (outlier_count == 0 || outlier_count > count) {
      return make_site_corruption_error("outlier count");
    }
    outlier_indexes = Integers(outlier_count);
    FIDELIS_TRY(read_level(reader, level_index + 1, 0, outlier_indexes.get_span()));
    uint64_t end = 0;
    for (uint32_t& index : outlier_indexes) index = (end += uint64_t{index} + 1) - 1;
    return end <= count ? Status() : make_site_corruption_error("outlier index");
  }

  uint32_t width_bits = 0;
  OutlierForm form = OutlierForm::kNone;
  ByteSpan packed;
  size_t outlier_count = 0;
  uint32_t min_high_bits = 0;
  /// One of these two, by `form`.
  ByteSpan bitmap;
  Integers outlier_indexes;
};

Status read_level(ByteReader& reader, uint32_t level_index, uint32_t addend,
                  std::span<uint32_t> values) {
  const Level level = FIDELIS_TRY(Level::read_header(reader, level_index, values.size()));
  unpack_bits(level.packed, level.width_bits, addend, values);
  if (level.form == OutlierForm::kNone) return {};
  const Integers high_bits(level.outlier_count);
  FIDELIS_TRY(read_level(reader, level_index + 1, level.min_high_bits, high_bits.get_span()));
  if (level.form == OutlierForm::kBitmap) {
    add_high_bits(level.bitmap, high_bits.data(), level.width_bits, values.data());
  }
  const uint32_t* high = high_bits.data();
  for (const uint32_t shift = level.width_bits; const uint32_t index : level.outlier_indexes)
    values[index] += *high++ << shift;
  return {};
}

/// For each of `indexes` that is an outlier, stores its offset in `indexes` and its rank among the
/// level's outliers. Returns their number.
size_t find_outliers(const Level& level, IndexSpan indexes, uint32_t* offsets, uint32_t* ranks) {
  size_t count = 0;
  if (level.form == OutlierForm::kGaps) {
    const uint32_t* outlier = level.outlier_indexes.begin();
    for (uint32_t offset = 0; offset < indexes.size(); ++offset) {
      while (outlier != level.outlier_indexes.end() && *outlier < indexes[offset]) ++outlier;
      if (outlier == level.outlier_indexes.end()) break;
      offsets[count] = offset;
      ranks[count] = outlier - level.outlier_indexes.begin();
      count += *outlier == indexes[offset] ? 1 : 0;
    }
    return count;
  }
  const ScratchArray<uint64_t> words((level.bitmap.size() + 7) / 8);
  words[words.size() - 1] = 0;
  std::memcpy(words.data(), level.bitmap.data(), level.bitmap.size());
  const Integers word_ranks(words.size());
  for (uint32_t index = 0, rank = 0; index < words.size(); ++index)
    word_ranks[index] = std::exchange(rank, rank + std::popcount(words[index]));
  for (uint32_t offset = 0; offset < indexes.size(); ++offset) {
    const uint32_t index = indexes[offset];
    const uint64_t bits = words[index / 64] << (63 - (index % 64));
    offsets[count] = offset;
    ranks[count] = word_ranks[index / 64] + std::popcount(bits) - 1;
    count += bits >> 63;
  }
  return count;
}

/// Sets `values` to those at `indexes` of a level of `count` values.
Status read_level_values(ByteReader& reader, uint32_t level_index, uint32_t addend, size_t count,
                         IndexSpan indexes, uint32_t* values) {
  const Level level = FIDELIS_TRY(Level::read_header(reader, level_index, count));
  gather_bits(level.packed, level.width_bits, addend, indexes, values);
  if (level.form == OutlierForm::kNone) return {};
  const Integers offsets(indexes.size());
  Integers ranks(indexes.size());
  ranks.truncate_elements(find_outliers(level, indexes, offsets.data(), ranks.data()));
  const Integers high_bits(ranks.size());
  FIDELIS_TRY(read_level_values(reader, level_index + 1, level.min_high_bits, level.outlier_count,
                                ranks, high_bits.data()));
  for (size_t index = 0; index < ranks.size(); ++index)
    values[offsets[index]] += high_bits[index] << level.width_bits;
  return {};
}

}  // namespace

uint32_t find_maximum(std::span<const uint32_t> values) {
  return codec::run_vectorized([=] {
    uint32_t maximum = 0;
    for (const uint32_t value : values) maximum = value > maximum ? value : maximum;
    return maximum;
  });
}

void append_packed_integers(Bytes& output, std::span<const uint32_t> values) {
  if (values.empty()) return;
  const auto [minimum, maximum] = codec::run_vectorized([=] {
    int32_t low = INT32_MAX;
    int32_t high = INT32_MIN;
    for (const uint32_t bits : values) {
      const auto value = static_cast<int32_t>(bits);
      low = value < low ? value : low;
      high = value > high ? value : high;
    }
    return std::pair<uint32_t, uint32_t>(low, high);
  });
  const auto [transform, base] = minimum == maximum ? std::pair(Transform::kOffset, minimum)
                                                    : choose_transform(values, minimum, maximum);
  append_varint(output,
                (uint64_t{fold_sign(base)} << kTransformBits) | static_cast<uint32_t>(transform));
  if (minimum == maximum) return output.push_back(0);
  const Integers residuals(values.size());
  codec::run_vectorized([=, residuals = residuals.data()] {
    residuals[0] = 0;
    if (transform == Transform::kDelta) {
      for (size_t index = 1; index < values.size(); ++index)
        residuals[index] = fold_sign(values[index] - values[index - 1]);
      return;
    }
    for (size_t index = 0; index < values.size(); ++index) {
      const uint32_t difference = values[index] - base;
      residuals[index] = transform == Transform::kOffset ? difference : fold_sign(difference);
    }
  });
  append_level(output, residuals, 0);
}

Result<Integers> read_packed_integers(ByteReader& reader, size_t count, IndexSpan indexes) {
  if (count == 0) return Integers();
  const uint64_t header = reader.read_varint();
  const auto transform = static_cast<Transform>(header % (1U << kTransformBits));
  if (transform > Transform::kDelta || header >> kTransformBits > UINT32_MAX) {
    return make_site_corruption_error("integer base");
  }
  uint32_t base = unfold_sign(header >> kTransformBits);
  const uint32_t addend = transform == Transform::kOffset ? base : 0;
  const bool is_sparse = !indexes.empty() && indexes.size() * kMinSparseFactor <= count &&
                         transform != Transform::kDelta;
  Integers integers(is_sparse ? indexes.size() : count);
  const std::span<uint32_t> values = integers.get_span();
  FIDELIS_TRY(is_sparse ? read_level_values(reader, 0, addend, count, indexes, values.data())
                        : read_level(reader, 0, addend, values));
  if (transform == Transform::kCentered) {
    codec::run_vectorized([=] {
      for (uint32_t& value : values) value = unfold_sign(value) + base;
    });
  } else if (transform == Transform::kDelta) {
    for (uint32_t& value : values) value = base += unfold_sign(value);
  }
  if (is_sparse || indexes.empty()) return integers;
  return gather_elements(integers, indexes);
}

}  // namespace fidelis::packed_sites
