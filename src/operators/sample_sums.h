#pragma once

#include <array>
#include <span>
#include <vector>

#include "base/result.h"
#include "codec/packed_genotypes.h"
#include "matrix/derivation.h"

/// Sums over split rows, for each sample. They are integers, so that they do not depend on the
/// order of the rows or on their division into tasks. A call with a missing allele adds nothing.
namespace fidelis {

/// The bits of RowWeight::allele_flags.
inline constexpr uint32_t kTransitionFlag = 1;
inline constexpr uint32_t kTransversionFlag = 2;
inline constexpr uint32_t kIndelFlag = 4;
inline constexpr uint32_t kSingletonFlag = 8;

/// What each call of a row adds to its sample's sums.
struct RowWeight {
  /// To SampleColumn::kCalled.
  uint32_t call_weight = 0;
  uint32_t allele_flags = 0;
  /// To SampleColumn::kScore: the first for any call, and the second for each ALT copy of a diploid
  /// call. A call of another ploidy is scaled to 2 alleles.
  int64_t reference_score = 0;
  int64_t alternate_score = 0;

  /// For rows in which the same samples have a reference call.
  void add_reference_weight(const RowWeight& other) {
    call_weight += other.call_weight;
    reference_score += other.reference_score;
  }
};

enum class SampleColumn : uint8_t {
  kCalled,
  kScore,
  kHeterozygous,
  kHomozygous,
  kHemizygous,
  /// These four count the heterozygous and homozygous calls of the rows with that flag.
  kTransition,
  kTransversion,
  kIndel,
  kSingleton,
  /// Of the values of FORMAT/DP that are not negative.
  kDepthSum,
  kDepthCount,
};
inline constexpr size_t kSampleColumnCount = static_cast<size_t>(SampleColumn::kDepthCount) + 1;

/// The sums of consecutive samples. They wrap around, so that no request can cause an overflow.
class SampleSums {
 public:
  explicit SampleSums(size_t sample_count) : sample_count_(sample_count) {}

  size_t get_sample_count() const { return sample_count_; }
  int64_t get_sum(SampleColumn column, size_t sample_index) const;
  /// Allocates the column at its first use.
  std::span<uint64_t> get_column(SampleColumn column);

  /// Adds the reference weight to the samples from `first_sample_index` on whose call is complete.
  void add_derived_calls(std::span<const DerivedCall> calls, const RowWeight& weight,
                         size_t first_sample_index = 0);

  /// Returns the result of a SampleSums task.
  Bytes encode_result() const;
  /// Adds such a result of `sample_count` samples to those from `first_sample_index` on.
  /// Errors: kCorruption; the sums are then unusable.
  Status add_result(ByteSpan result, size_t first_sample_index, size_t sample_count);

 private:
  size_t sample_count_;
  /// An empty column is all zero.
  std::array<std::vector<uint64_t>, kSampleColumnCount> columns_;
};

/// Sums the calls of one tile. Not thread-safe.
class TileSummer {
 public:
  /// It fills kCalled, and either kScore or the genotype counts.
  TileSummer(size_t sample_count, bool computes_scores);

  /// Adds the split row of ALT allele `allele_index` of a record with `allele_count` alleles. Each
  /// word of `row` but the last has 64 samples. An `allele_index` of 0 adds a row without carriers.
  void add_row(const PackedRow& row, uint32_t allele_index, uint32_t allele_count,
               const RowWeight& weight);
  /// Adds `row_count` times each value of `depths` that is not negative.
  void add_depths(const FieldCells& depths, uint32_t row_count);
  SampleSums take_sums();

 private:
  /// Counts the heterozygous and the homozygous calls of 64 samples in the rows of one set of
  /// allele flags. Element i has bit i of all counters. A counter that overflows is added to the
  /// sums.
  using CounterPlanes = std::array<std::array<uint64_t, 2>, 4>;

  void subtract_missing_calls(const PackedRow& row, const RowWeight& weight);
  void add_row_scores(std::span<const GenotypeWord> words, uint64_t score);
  void add_row_carriers(std::span<const GenotypeWord> words, uint32_t allele_flags);
  /// Adds `count` to `column` and to the columns of `allele_flags`, for each of the samples.
  void add_carriers(SampleColumn column, size_t word_index, uint64_t sample_bits,
                    uint32_t allele_flags, uint64_t count);
  void add_listed_cell(std::span<const ListedCode> cell, uint32_t allele_index,
                       uint32_t allele_count, const RowWeight& weight);

  const bool computes_scores_;
  const size_t word_count_;
  SampleSums sums_;
  /// These two are relative to the next two.
  const std::span<uint64_t> called_;
  const std::span<uint64_t> scores_;
  /// What a sample gets that is reference in every row.
  uint64_t reference_call_weight_ = 0;
  uint64_t reference_score_ = 0;
  /// By allele flags and word.
  std::vector<CounterPlanes> counters_;
};

}  // namespace fidelis
