#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "codec/packed_sites/bit_packing.h"
#include "codec/packed_sites/integer_format.h"
#include "codec/packed_sites/packed_integers.h"

namespace fidelis::packed_sites {
namespace {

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

}  // namespace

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

}  // namespace fidelis::packed_sites
