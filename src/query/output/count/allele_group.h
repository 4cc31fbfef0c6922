#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "matrix/allele_split.h"
#include "matrix/undecided_mask.h"
#include "query/exec/batch_query_builder.h"
#include "query/exec/node_counter.h"
#include "query/output/count/allele_count.h"

namespace fidelis {

/// Consecutive alleles of one block.
struct BlockAlleles {
  std::shared_ptr<const RowBlock> block;
  std::vector<AlleleRow> rows;
};

/// Returns the variant rows of `block` in the plan's form. Unless that is RowForm::kSplit, an
/// allele has only the row's span, and the sources have `allele_index` 0, which counts their ALT
/// alleles together.
Result<BlockAlleles> list_block_alleles(const MatrixPlan& plan, RowBlock block);

/// An allele's share of a GenotypeCounts.
inline constexpr uint64_t kAlleleTallyBytes = 24;

/// Returns the size of a record's tallies, for all samples and for the batch's part of each group.
uint64_t measure_tallies(const CountedGroups& groups, const RowBlock& block, uint32_t batch_index,
                         size_t site_index);

/// Consecutive alleles that are counted with one request per tile. Not thread-safe.
class AlleleGroup {
 public:
  struct Options {
    bool counts_absent_samples = true;
    /// Sets AlleleCount::records.
    bool locates_calls = false;
    /// A group ends with the row at which its queries and their counts exceed this size.
    uint64_t max_query_bytes = UINT64_MAX;
    /// May be empty.
    CarrierEstimator estimate_carriers;
    /// Sets AlleleCount::context.
    bool probes_rows = false;
    /// Of a group.
    uint64_t max_row_count = UINT64_MAX;
  };

  /// Counts `parts` as one or more groups, one at a time. `snapshot` and `groups` must outlive the
  /// result. Errors: those of NodeCounter::count_batches().
  static Result<std::vector<AlleleGroup>> count_alleles(
      const MatrixPlan& plan, const ScanSnapshot& snapshot, const CountedGroups& groups,
      NodeCounter& counter, const Options& options, std::vector<BlockAlleles> parts);

  /// A copy would point into the original.
  AlleleGroup(AlleleGroup&&) = default;

  bool has_alleles() const { return next_allele_index_ < rows_.size(); }
  /// Advances to the next allele, which the following functions describe.
  void advance_allele() { ++next_allele_index_; }
  /// Returns the counts of all samples, once. The carriers get their names only now, since those
  /// are large.
  AlleleCount take_total_count();
  AlleleCount make_group_count(size_t group_index) const;

 private:
  struct Row {
    std::string_view contig;
    /// In `parts_`.
    AlleleRow* listed;
    /// Into `sources_`.
    size_t first_source_index;
    AbsentSamples absent_samples;
    PositionRange context;
    bool has_inexact_counts = false;
  };
  struct Source {
    /// Without its carrier count.
    CarrierRecord record;
    /// Into the batch's GenotypeCounts; set by release_queries().
    size_t site_index = 0;
    bool has_genotypes = false;
  };
  /// A source's counts over the batch's selected samples, or over its `subset` of a group.
  struct SourceCounts {
    uint32_t sample_count = 0;
    SiteTally site;
    AlleleTally tally;
    std::span<const uint32_t> carriers;
    std::span<const uint32_t> subset;
  };
  /// A batch whose calls of an allele come from a Derivation.
  struct DerivedTerm {
    uint32_t row_index;
    uint32_t batch_index;
    Absence absence;
    /// Into BatchQuery::derivations. The second is null without a relaxed derivation.
    const uint32_t* derivation_index;
    const uint32_t* relaxed_index = nullptr;
    bool has_respelled_allele = false;
  };

  AlleleGroup(const ScanSnapshot& snapshot, const CountedGroups& groups, Options options);

  /// As count_alleles(), without AlleleCount::chromosome_y_call_count.
  static Result<std::vector<AlleleGroup>> count_parts(const MatrixPlan& plan,
                                                      const ScanSnapshot& snapshot,
                                                      const CountedGroups& groups,
                                                      NodeCounter& counter, const Options& options,
                                                      std::vector<BlockAlleles> parts);
  /// Returns AlleleCount::chromosome_y_call_count of the rows of `parts` that have one.
  static Result<std::vector<uint32_t>> count_chromosome_y_calls(
      const MatrixPlan& plan, const ScanSnapshot& snapshot, NodeCounter& counter,
      uint64_t max_query_bytes, std::span<const BlockAlleles> parts);

  bool is_full() const {
    return builder_->get_size_bytes() + tally_bytes_ > options_.max_query_bytes ||
           rows_.size() >= options_.max_row_count;
  }
  /// Adds the rows of `part` until the group is full, and moves the others to the result.
  BlockAlleles add_alleles(const MatrixPlan& plan, BlockAlleles& part);
  void add_source(const MatrixPlan& plan, const RowBlock& block, const AlleleSource& source);
  /// These two add to the last row. The second takes the resolver's current derivation.
  void add_absent_batch(const MatrixPlan& plan, AbsenceResolver& resolver, uint32_t batch_index);
  void add_derived_term(const AbsenceResolver& resolver, uint32_t batch_index, Absence absence);
  Status count_rows(const MatrixPlan& plan, NodeCounter& counter);
  /// Sets `counts_`. An estimate becomes that many heterozygous carriers of each allele.
  Status count_batches(NodeCounter& counter);
  /// Keeps only what the delivery of the rows needs: the counts of their sources' alleles.
  void release_queries();
  /// These three make AF undefined in the last row, and in its groups with an affected sample.
  void report_unknown_ploidies(const AbsenceResolver& resolver, uint32_t batch_index);
  void report_unknown_overlap(AbsenceResolver& resolver, uint32_t batch_index);
  void report_respelled_source(AbsenceResolver& resolver, uint32_t batch_index);
  std::span<const Source> get_sources(size_t row_index) const;
  /// Returns the counts of one group, or of all samples, without the carriers.
  AlleleCount sum_counts(size_t row_index, std::optional<size_t> group_index) const;
  void name_carriers(size_t row_index, std::optional<size_t> group_index, AlleleCount& count) const;
  SourceCounts get_counts(const Source& source, std::optional<size_t> group_index) const;
  /// `group_calls` has one element per subset, or none if `absence` has no derivation.
  void add_absent_samples(size_t row_index, uint32_t batch_index, Absence absence,
                          uint32_t sample_count, SiteTally calls = {},
                          std::span<const SiteTally> group_calls = {});
  /// Makes AF undefined if the allele has calls in another row.
  void add_repeated_sources(size_t row_index, std::optional<size_t> group_index,
                            AlleleCount& count) const;
  AbsentSamples& get_group_samples(size_t row_index, uint32_t batch_index, size_t subset_index);
  std::span<const SiteTally> tally_reference_groups(
      uint32_t batch_index, const std::shared_ptr<const ReferenceCalls>& calls);

  const CountedGroups* groups_ = nullptr;
  const ScanSnapshot* snapshot_ = nullptr;
  Options options_;
  std::vector<BlockAlleles> parts_;
  std::vector<Row> rows_;
  /// One per source of each row, followed by its AlleleRow::repeated_sources.
  std::vector<Source> sources_;
  /// One per row. The counting thread sums them, so that the one that delivers has little to do.
  std::vector<AlleleCount> totals_;
  /// One per group of each row.
  std::vector<AbsentSamples> group_absent_samples_;
  std::map<std::shared_ptr<const ReferenceCalls>, std::vector<SiteTally>> reference_group_tallies_;
  std::vector<DerivedTerm> derived_terms_;
  /// By batch index and site key.
  std::map<std::pair<uint32_t, uint64_t>, UndecidedMask> undecided_masks_;
  /// The same key. Several rows request each, and `tally_bytes_` has it once.
  std::set<std::pair<uint32_t, uint64_t>> multiallelic_sites_;
  /// Null once the rows are counted.
  std::unique_ptr<BatchQueryBuilder> builder_;
  /// These three are by batch.
  std::vector<BatchQuery> queries_;
  std::vector<BatchCounts> counts_;
  std::vector<bool> has_estimates_;
  /// Of the counts of the queries, and of `derived_terms_`.
  uint64_t tally_bytes_ = 0;
  size_t next_allele_index_ = 0;
};

}  // namespace fidelis
