#pragma once

#include <vector>

#include "codec/packed_genotypes.h"

namespace fidelis::pgen {

/// The samples that have a haploid call, and those that have a diploid call, in some rows. A .pgen
/// file has no ploidies: PLINK 2 takes them from the samples' sex.
class ObservedPloidies {
 public:
  explicit ObservedPloidies(size_t sample_count) : words_(count_genotype_words(sample_count) + 1) {}

  /// Adds the calls in the bits of `row`, whose samples start at `first_sample_index`.
  void add_packed_calls(const PackedRow& row, size_t first_sample_index);
  void add_diploid_calls(size_t first_sample_index, size_t sample_count);
  void add_call(size_t sample_index, bool is_haploid);
  /// `other` has the same samples.
  void merge_ploidies(const ObservedPloidies& other);

  bool has_haploid_call(size_t sample_index) const { return has_bit(&Word::haploid, sample_index); }
  bool has_diploid_call(size_t sample_index) const { return has_bit(&Word::diploid, sample_index); }

 private:
  static constexpr size_t kWordBitCount = GenotypeWord::kSampleCount;
  struct Word {
    uint64_t haploid = 0;
    uint64_t diploid = 0;
  };

  void add_word(Word word, size_t first_sample_index);
  bool has_bit(uint64_t Word::* bits, size_t sample_index) const {
    return ((words_[sample_index / kWordBitCount].*bits >> (sample_index % kWordBitCount)) & 1) !=
           0;
  }

  /// The last one is padding.
  std::vector<Word> words_;
};

}  // namespace fidelis::pgen
