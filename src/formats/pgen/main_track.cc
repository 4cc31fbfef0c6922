#include "formats/pgen/main_track.h"

#include <array>
#include <bit>

#include "codec/simd/dispatch.h"
#include "formats/pgen/packed_lists.h"

namespace fidelis::pgen {
namespace {

/// The record type adds the Category of the unlisted samples.
constexpr uint8_t kSparseCallsType = 0x04;
/// This many samples of each word are listed whether they exist or not, because their number is
/// unpredictable.
constexpr size_t kStepSampleCount = 3;

/// Returns the samples of each Category.
std::array<size_t, 4> count_categories(const HardCalls& calls) {
  return codec::run_vectorized([low = calls.low_words.data(), high = calls.high_words.data(),
                                word_count = calls.get_word_count(),
                                sample_count = calls.sample_count] {
    size_t low_count = 0;
    size_t high_count = 0;
    size_t missing_count = 0;
    for (size_t index = 0; index < word_count; ++index) {
      low_count += std::popcount(low[index]);
      high_count += std::popcount(high[index]);
      missing_count += std::popcount(low[index] & high[index]);
    }
    return std::array{sample_count + missing_count - low_count - high_count,
                      low_count - missing_count, high_count - missing_count, missing_count};
  });
}

/// Moves bit i to bit 2i.
[[gnu::always_inline]] inline uint64_t spread_bits(uint64_t bits) {
  bits = (bits | (bits << 16)) & 0x0000ffff0000ffff;
  bits = (bits | (bits << 8)) & 0x00ff00ff00ff00ff;
  bits = (bits | (bits << 4)) & 0x0f0f0f0f0f0f0f0f;
  bits = (bits | (bits << 2)) & 0x3333333333333333;
  return (bits | (bits << 1)) & 0x5555555555555555;
}

void append_all_samples(const HardCalls& calls, Bytes& output) {
  const size_t start = output.size();
  const size_t half_count = 2 * calls.get_word_count();
  output.resize(start + (half_count * sizeof(uint64_t)));
  codec::run_vectorized([=, low = reinterpret_cast<const uint8_t*>(calls.low_words.data()),
                         high = reinterpret_cast<const uint8_t*>(calls.high_words.data()),
                         bytes = output.data() + start] {
    for (size_t index = 0; index < half_count; ++index) {
      const size_t offset = index * sizeof(uint32_t);
      store_unaligned(bytes + (2 * offset),
                      spread_bits(load_unaligned<uint32_t>(low + offset)) |
                          (spread_bits(load_unaligned<uint32_t>(high + offset)) << 1));
    }
  });
  output.resize(start + ((calls.sample_count + 3) / 4));
}

}  // namespace

uint8_t MainTrackEncoder::append_track(const HardCalls& calls, Bytes& output) {
  const std::array<size_t, 4> counts = count_categories(calls);
  for (const Category common : {kTwoReferences, kMissingCall, kTwoAlternates}) {
    const size_t length = calls.sample_count - counts[common];
    if (length > get_max_difflist_length(calls.sample_count)) continue;
    append_other_samples(calls, common, length, output);
    return kSparseCallsType | common;
  }
  append_all_samples(calls, output);
  return 0;
}

void MainTrackEncoder::append_other_samples(const HardCalls& calls, Category common, size_t length,
                                            Bytes& output) {
  // The bits after the last sample may be listed too, and are ignored.
  const size_t capacity = length + kSamplesPerWord + kStepSampleCount;
  if (sample_indexes_.size() < capacity) sample_indexes_.resize(capacity);
  packed_categories_.resize((length + 3) / 4);
  codec::run_vectorized([=, low = calls.low_words.data(), high = calls.high_words.data(),
                         indexes = sample_indexes_.data(), categories = packed_categories_.data()] {
    for (uint32_t word = 0, count = 0; count < length; ++word) {
      uint64_t samples = find_other_samples(low[word], high[word], common);
      uint32_t* next_index = indexes + count;
      count += std::popcount(samples);
      do {
#pragma unroll
        for (size_t step = 0; step < kStepSampleCount; ++step, samples &= samples - 1) {
          uint32_t index = (word * kSamplesPerWord) + std::countr_zero(samples);
          // Keeps the compiler from assembling a vector, which is slower.
          asm("" : "+r"(index));
          *next_index++ = index;
        }
      } while (samples != 0);
    }
    uint32_t byte = 0;
    for (size_t entry = 0; entry < length; ++entry) {
      const size_t word = indexes[entry] / kSamplesPerWord;
      const size_t shift = indexes[entry] % kSamplesPerWord;
      byte = (byte >> 2) | (((low[word] >> shift) & 1) << 6) | (((high[word] >> shift) & 1) << 7);
      categories[entry / 4] = byte >> (2 * (3 - (entry % 4)));
    }
  });
  append_difflist(std::span(sample_indexes_).first(length), packed_categories_, calls.sample_count,
                  output);
}

}  // namespace fidelis::pgen
