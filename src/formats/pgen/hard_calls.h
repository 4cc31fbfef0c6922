#pragma once

#include <cstdint>
#include <vector>

#include "codec/packed_genotypes.h"
#include "formats/pgen/half_call_mode.h"
#include "formats/pgen/observed_ploidies.h"

namespace fidelis::pgen {

inline constexpr size_t kSamplesPerWord = GenotypeWord::kSampleCount;

enum Category : uint8_t { kTwoReferences, kOneAlternate, kTwoAlternates, kMissingCall };

/// Up to 64 consecutive samples. The bits after the last are zero.
struct CallWord {
  /// The two bits of each sample's Category.
  uint64_t low = 0;
  uint64_t high = 0;
  /// Each of these three is a subset of the previous one.
  uint64_t heterozygous = 0;
  uint64_t phased = 0;
  /// The first allele is the higher one.
  uint64_t swapped = 0;
  uint32_t first_sample_index = 0;

  void set_category(uint64_t bit, Category category) {
    low = (low & ~bit) | (bit * (category & 1));
    high = (high & ~bit) | (bit * (category / 2));
  }
  /// Returns the mask of the samples outside `category`.
  uint64_t find_other_samples(Category category) const {
    return (low ^ (0 - uint64_t{category & 1U})) | (high ^ (0 - (uint64_t{category} / 2)));
  }
};

/// A call with an allele after the first ALT.
struct RareCall {
  /// Into HardCalls::get_words(), and the sample's bit there.
  size_t word_index = 0;
  uint64_t bit = 0;
  uint32_t lower_allele = 0;
  uint32_t higher_allele = 0;
};

/// The calls of one row, as PLINK 2 sees them: a haploid call is homozygous, and
/// a call of more than two alleles is missing. Most words of most rows have only kTwoReferences,
/// and are omitted.
class HardCalls {
 public:
  HardCalls(size_t sample_count, HalfCallMode half_call_mode)
      : sample_count_(sample_count), half_call_mode_(half_call_mode) {}

  /// Starts a row, to which append_calls() then adds all samples. It adds them to `ploidies` too,
  /// unless that is null.
  void clear_calls(ObservedPloidies* ploidies);
  /// The `sample_count` calls are missing if `row` has no words.
  void append_calls(const PackedRow& row, uint32_t sample_count, uint32_t allele_count);
  /// The same for calls that are all 0/0.
  void append_reference_calls(uint32_t sample_count) {
    if (ploidies_ != nullptr) ploidies_->add_diploid_calls(appended_sample_count_, sample_count);
    has_diploid_call_ |= sample_count > 0;
    appended_sample_count_ += sample_count;
  }
  /// Restores the omitted words of a row that was appended at once, and has one run of samples.
  void expand_words();

  size_t get_sample_count() const { return sample_count_; }
  /// Both are ascending.
  std::span<CallWord> get_words() { return std::span(words_).first(word_count_); }
  std::span<const RareCall> get_rare_calls() const { return rare_calls_; }
  /// With HalfCallMode::kError, the first sample that has a half call.
  std::optional<uint32_t> get_refused_sample_index() const { return refused_sample_index_; }
  /// If the row has a diploid call, a sample with a haploid one. A half call is neither.
  std::optional<uint32_t> find_mixed_haploid_sample() const {
    return has_diploid_call_ ? haploid_sample_index_ : std::nullopt;
  }

 private:
  void append_words(const PackedRow& row);
  void record_ploidies(const PackedRow& row);
  void append_missing_words(uint32_t sample_count);
  void add_listed_cell(std::span<const ListedCode> cell, uint32_t allele_count, size_t word_index);

  const size_t sample_count_;
  const HalfCallMode half_call_mode_;
  ObservedPloidies* ploidies_ = nullptr;
  std::optional<uint32_t> refused_sample_index_;
  std::optional<uint32_t> haploid_sample_index_;
  bool has_diploid_call_ = false;
  /// The first `word_count_` are in use.
  std::vector<CallWord> words_;
  size_t word_count_ = 0;
  std::vector<RareCall> rare_calls_;
  uint32_t appended_sample_count_ = 0;
  /// Scratch storage: a word's index in its row, and above that its first sample.
  std::vector<uint64_t> word_keys_;
};

}  // namespace fidelis::pgen
