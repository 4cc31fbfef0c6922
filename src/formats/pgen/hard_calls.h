#pragma once

#include <cstdint>
#include <vector>

#include "codec/packed_genotypes.h"

namespace fidelis::pgen {

inline constexpr size_t kSamplesPerWord = GenotypeWord::kSampleCount;

enum Category : uint8_t { kTwoReferences, kOneAlternate, kTwoAlternates, kMissingCall };

constexpr uint64_t get_sample_bit(size_t sample_index) {
  return uint64_t{1} << (sample_index % kSamplesPerWord);
}

/// A call with an allele after the first ALT.
struct RareCall {
  uint32_t sample_index = 0;
  uint32_t lower_allele = 0;
  uint32_t higher_allele = 0;
};

/// The masks of one word; each is a subset of the previous one.
struct Heterozygotes {
  uint64_t all = 0;
  uint64_t phased = 0;
  /// The first allele is the higher one.
  uint64_t swapped = 0;
};

/// The calls of one row, as PLINK 2 sees them: a haploid call is homozygous, and a half call or
/// a call of more than two alleles is missing.
class HardCalls {
 public:
  explicit HardCalls(size_t row_sample_count);

  /// Starts a row, to which the two methods below then append all samples.
  void clear_calls();
  /// `row` has words.
  void append_calls(const PackedRow& row, uint32_t allele_count);
  void append_missing_calls(size_t count);

  size_t get_word_count() const { return count_genotype_words(sample_count); }
  std::span<Heterozygotes> get_heterozygotes() {
    return std::span(heterozygotes_).first(appended_word_count_);
  }
  void set_category(size_t sample_index, Category category);

  const size_t sample_count;
  /// The two bits of each sample's Category, and zero after the last.
  std::vector<uint64_t> low_words;
  std::vector<uint64_t> high_words;
  /// Ascending.
  std::vector<RareCall> rare_calls;

 private:
  void add_listed_cell(std::span<const ListedCode> cell, size_t first_sample_index,
                       uint32_t allele_count, Heterozygotes& masks, uint64_t bit);
  Heterozygotes* extend_heterozygotes(size_t word_count);

  /// One element per appended word.
  std::vector<Heterozygotes> heterozygotes_;
  size_t appended_word_count_ = 0;
  size_t appended_sample_count_ = 0;
};

/// Returns the mask of the samples outside `category`, given two words of a HardCalls.
constexpr uint64_t find_other_samples(uint64_t low_word, uint64_t high_word, Category category) {
  return (low_word ^ (0 - uint64_t{category & 1U})) | (high_word ^ (0 - uint64_t{category} / 2));
}

}  // namespace fidelis::pgen
