#pragma once

#include <bit>
#include <cstdint>
#include <vector>

#include "codec/typed_value.h"

namespace fidelis::pgen {

/// A word has two bits per sample. A mask uses the lower of the two.
inline constexpr size_t kSamplesPerWord = 32;
inline constexpr uint64_t kAllSamplesMask = 0x5555555555555555;

enum Category : uint8_t { kTwoReferences, kOneAlternate, kTwoAlternates, kMissingCall };

constexpr uint64_t get_sample_bit(size_t sample_index) {
  return uint64_t{1} << (2 * (sample_index % kSamplesPerWord));
}

/// A call with an allele after the first ALT.
struct RareCall {
  uint32_t sample_index = 0;
  uint32_t lower_allele = 0;
  uint32_t higher_allele = 0;
};

/// The masks of one word; each is a subset of the previous one.
struct Heterozygotes {
  size_t word_index = 0;
  uint64_t all = 0;
  uint64_t phased = 0;
  /// The first allele is the higher one.
  uint64_t swapped = 0;
};

/// The calls of one row, as PLINK 2 sees them: a haploid call is homozygous, and a half call or
/// a call of more than two alleles is missing.
struct HardCalls {
  size_t sample_count = 0;
  /// The Category of each sample, and zero after the last.
  std::vector<uint64_t> words;
  /// Both are ascending. Words without a heterozygote may be omitted.
  std::vector<Heterozygotes> heterozygotes;
  std::vector<RareCall> rare_calls;

  /// Replaces the calls with `sample_count` GT cells. Cells that are not integers are missing.
  void load_genotypes(const TypedValue& cells, uint32_t allele_count);

  /// Returns the mask of the samples of a word that are not in `category`.
  uint64_t find_other_samples(size_t word_index, Category category) const {
    const uint64_t difference = words[word_index] ^ (category * kAllSamplesMask);
    return (difference | (difference >> 1)) & get_existing_samples(word_index);
  }
  uint64_t get_existing_samples(size_t word_index) const {
    return word_index < sample_count / kSamplesPerWord
               ? kAllSamplesMask
               : kAllSamplesMask & (get_sample_bit(sample_count) - 1);
  }
};

/// Returns the number of alleles, missing ones included, in the GT cell of `sample_index`.
uint32_t count_call_alleles(const TypedValue& cells, size_t sample_index);

}  // namespace fidelis::pgen
