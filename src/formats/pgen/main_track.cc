#include "formats/pgen/main_track.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "codec/simd/dispatch.h"
#include "formats/pgen/packed_lists.h"

namespace fidelis::pgen {
namespace {

/// The record type adds the Category of the unlisted samples.
constexpr uint8_t kSparseCallsType = 0x04;
/// This many samples of each word are listed whether they exist or not, because their number is
/// unpredictable.
constexpr size_t kStepSampleCount = 2;

/// Returns the samples of each Category.
std::array<size_t, 4> count_categories(std::span<const CallWord> words, size_t sample_count) {
  size_t low_count = 0;
  size_t high_count = 0;
  size_t missing_count = 0;
#pragma clang loop vectorize(disable)
  for (const CallWord& word : words) {
    low_count += std::popcount(word.low);
    high_count += std::popcount(word.high);
    missing_count += std::popcount(word.low & word.high);
  }
  return {sample_count + missing_count - low_count - high_count, low_count - missing_count,
          high_count - missing_count, missing_count};
}

/// Moves bit i to bit 2i.
[[gnu::always_inline]] inline uint64_t spread_bits(uint64_t bits) {
  bits = (bits | (bits << 16)) & 0x0000ffff0000ffff;
  bits = (bits | (bits << 8)) & 0x00ff00ff00ff00ff;
  bits = (bits | (bits << 4)) & 0x0f0f0f0f0f0f0f0f;
  bits = (bits | (bits << 2)) & 0x3333333333333333;
  return (bits | (bits << 1)) & 0x5555555555555555;
}

}  // namespace

MainTrackEncoder::MainTrackEncoder(size_t sample_count)
    : sample_count_(sample_count),
      low_plane_(count_genotype_words(sample_count) + 1),
      high_plane_(low_plane_.size()) {}

uint8_t MainTrackEncoder::append_track(std::span<const CallWord> words, Bytes& output) {
  const std::array<size_t, 4> counts = count_categories(words, sample_count_);
  for (const Category common : {kTwoReferences, kMissingCall, kTwoAlternates}) {
    const size_t length = sample_count_ - counts[common];
    if (length > get_max_difflist_length(sample_count_)) continue;
    if (common != kTwoReferences) {
      // The omitted words are listed too.
      join_words(words);
      joined_words_.clear();
      for (uint32_t index = 0; index + 1 < low_plane_.size(); ++index) {
        const CallWord word{.low = low_plane_[index],
                            .high = high_plane_[index],
                            .first_sample_index = index * uint32_t{kSamplesPerWord}};
        if (word.find_other_samples(common) != 0) joined_words_.push_back(word);
      }
      words = joined_words_;
    }
    append_other_samples(words, common, length, output);
    return kSparseCallsType | common;
  }
  join_words(words);
  append_all_samples(output);
  return 0;
}

void MainTrackEncoder::join_words(std::span<const CallWord> words) {
  std::ranges::fill(low_plane_, 0);
  std::ranges::fill(high_plane_, 0);
  codec::run_vectorized([words, low = low_plane_.data(), high = high_plane_.data()] {
    for (const CallWord& word : words) {
      const size_t index = word.first_sample_index / kSamplesPerWord;
      const size_t shift = word.first_sample_index % kSamplesPerWord;
      for (const auto& [plane, bits] : {std::pair(low, word.low), {high, word.high}}) {
        plane[index] |= bits << shift;
        plane[index + 1] = bits >> 1 >> (kSamplesPerWord - 1 - shift);
      }
    }
  });
}

void MainTrackEncoder::append_all_samples(Bytes& output) const {
  const size_t start = output.size();
  const size_t half_count = 2 * count_genotype_words(sample_count_);
  output.resize(start + (half_count * sizeof(uint64_t)));
  codec::run_vectorized([=, low = reinterpret_cast<const uint8_t*>(low_plane_.data()),
                         high = reinterpret_cast<const uint8_t*>(high_plane_.data()),
                         bytes = output.data() + start] {
    for (size_t index = 0; index < half_count; ++index) {
      const size_t offset = index * sizeof(uint32_t);
      store_unaligned(bytes + (2 * offset),
                      spread_bits(load_unaligned<uint32_t>(low + offset)) |
                          (spread_bits(load_unaligned<uint32_t>(high + offset)) << 1));
    }
  });
  output.resize(start + ((sample_count_ + 3) / 4));
}

void MainTrackEncoder::append_other_samples(std::span<const CallWord> words, Category common,
                                            size_t length, Bytes& output) {
  // The bits after the last sample may be listed too, and are ignored.
  if (const size_t capacity = length + kSamplesPerWord + kStepSampleCount + sizeof(uint32_t);
      sample_indexes_.size() < capacity) {
    sample_indexes_.resize(capacity);
    categories_.resize(capacity);
  }
  codec::run_vectorized([=, indexes = sample_indexes_.data(), categories = categories_.data()] {
    size_t count = 0;
    for (const CallWord word : words) {
      uint64_t samples = word.find_other_samples(common);
      size_t entry = std::exchange(count, count + std::popcount(samples));
      do {
#pragma unroll
        for (size_t step = 0; step < kStepSampleCount; ++step, ++entry, samples &= samples - 1) {
          const uint32_t shift = std::countr_zero(samples) % kSamplesPerWord;
          indexes[entry] = word.first_sample_index + shift;
          categories[entry] = ((word.low >> shift) & 1) + (2 * ((word.high >> shift) & 1));
        }
      } while (samples != 0);
    }
    store_unaligned<uint32_t>(categories + length, 0);
    for (size_t entry = 0; entry < length; entry += 4) {
      // The product has the 2 bits of each of the 4 bytes in its highest byte.
      categories[entry / 4] = (load_unaligned<uint32_t>(categories + entry) * 0x01041040U) >> 24;
    }
  });
  append_difflist(std::span(sample_indexes_).first(length),
                  std::span(categories_).first((length + 3) / 4), sample_count_, output);
}

}  // namespace fidelis::pgen
