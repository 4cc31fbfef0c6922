#pragma once

#include <set>
#include <span>
#include <vector>

#include "matrix/variant_matches.h"
#include "query/output/samples/sample_sum_scan.h"

namespace fidelis {

/// Converts weights to integers with a common power of ten, so that their sums are exact.
class ScoreScale {
 public:
  /// The largest weight keeps at least 14 digits, unless over 1,024 weights are near it.
  explicit ScoreScale(std::span<const double> weights);

  /// Returns the score of one copy in a contig of which plink2 counts one. Twice that is the score
  /// of a copy in a diploid call.
  int64_t convert_weight(double weight) const;
  double convert_sum(int64_t sum) const;

 private:
  long double factor_ = 1;
};

/// Decides the weight of each row from the entries of a weights file that match it
/// (docs/reference/score.md). Not thread-safe.
class EntryScorer {
 public:
  enum class EntryState : uint8_t {
    /// It matches no row in the regions.
    kUnmatched,
    /// It matches a row that has not been scored, or whose records all fail the filters.
    kMatched,
    kScored,
    /// Another entry has the same row and effect allele.
    kRepeated,
    /// It matches several rows that are not the alleles of one record.
    kAmbiguous,
  };

  /// `weights` is by entry. Both arguments must outlive the scorer. With `filters_rows`, each entry
  /// needs a single row besides its siblings, since a frequency filter could drop one of several.
  EntryScorer(std::span<const double> weights, const VariantMatches& matches, bool filters_rows);

  /// Takes the blocks in order. It may find further ambiguous entries.
  /// Errors: those of `filter_rows`.
  Result<std::vector<RowWeights>> score_rows(const MatrixPlan& plan, const RowBlock& block,
                                             std::span<const AlleleRow> rows,
                                             const RowFilter& filter_rows);

  const ScoreScale& get_scale() const { return scale_; }
  std::span<const EntryState> get_states() const { return states_; }
  /// Whether an entry is repeated or ambiguous.
  bool has_refused_entry() const { return has_refused_entry_; }
  /// The rows that score_rows() has omitted for the frequency filter.
  uint64_t get_filtered_row_count() const { return filtered_row_count_; }

 private:
  struct EntryRow {
    uint32_t entry_index = 0;
    uint32_t row_index = 0;
    bool is_swapped = false;
    MatchRole role = MatchRole::kOwn;
    uint16_t variant_number = 0;

    auto operator<=>(const EntryRow&) const = default;
  };

  void refuse_entry(uint32_t entry_index, EntryState state);
  void check_position(std::span<const VariantMatch> matches);
  /// Sets `failed_batches_`.
  void find_failed_batches(const MatrixPlan& plan, const RowBlock& block);
  bool has_failed_batch(const EntryRow& row) const;
  /// Removes the entries whose own row fails the frequency filter from the sorted `entry_rows`.
  Status filter_entries(std::span<const AlleleRow> rows, const RowFilter& filter_rows,
                        std::vector<EntryRow>& entry_rows);
  /// Whether the rows of one entry are the alleles of one variant, although a batch has them in
  /// several records.
  bool may_join_records(std::span<const EntryRow> entry_rows,
                        std::span<const AlleleRow> rows) const;
  /// `entry_rows` are those of one entry. Returns whether it is scored. Counts no call.
  bool score_entry(std::span<const EntryRow> entry_rows, std::span<const AlleleRow> rows,
                   uint32_t ploidy, size_t batch_count, std::span<RowWeights> row_weights);
  /// For a scored weight of REF, subtracts the alleles of its records that replace REF but are not
  /// among its rows: <NON_REF>, and those that overlap them from another position or are symbolic.
  void subtract_unmatched_alleles(const MatrixPlan& plan, const RowBlock& block,
                                  std::span<const EntryRow> entry_rows,
                                  std::span<const AlleleRow> rows, uint32_t ploidy,
                                  std::span<RowWeights> row_weights) const;
  /// Whether the weights of a row depend on the verdict of the frequency filter on another.
  static bool has_dependent_rows(std::span<const EntryRow> entry_rows,
                                 std::span<const AlleleRow> rows);
  /// Lets each variant among the scored `entry_rows` count once in each batch.
  void count_calls(std::vector<EntryRow> entry_rows, std::span<const AlleleRow> rows,
                   uint32_t ploidy, size_t batch_count, std::span<RowWeights> row_weights) const;

  const std::span<const double> weights_;
  const VariantMatches& matches_;
  const ScoreScale scale_;
  const bool filters_rows_;
  std::vector<EntryState> states_;
  /// By entry, whether it has a row of MatchRole::kShifted.
  std::vector<bool> has_shifted_row_;
  /// Of the current block: an entry that counts REF, and a batch in which a record with one of its
  /// rows fails the filters. The batch has no call of that entry.
  std::set<std::pair<uint32_t, uint32_t>> failed_batches_;
  uint64_t filtered_row_count_ = 0;
  bool has_refused_entry_ = false;
};

}  // namespace fidelis
