#pragma once

#include <span>
#include <vector>

#include "formats/vcf/output_record.h"
#include "query/view/merged_row.h"
#include "query/view/view_plan.h"

namespace fidelis {

/// Computes the site columns of rows across batches; docs/querying.md has the rules. Not
/// thread-safe.
class SiteMerger {
 public:
  /// Both arguments must outlive the merger.
  SiteMerger(const ViewPlan& plan, const RowBlock& block);

  /// `allele_counts` is from count_row_alleles(). `site` is valid until the next call.
  void merge_site(const MergedRow& row, std::span<const uint32_t> allele_counts, OutputSite& site);

 private:
  /// An INFO pair of the row, and the number of sources that have the same value.
  struct Candidate {
    int32_t key_index;
    TypedValue value;
    size_t source_count;
  };

  void merge_ids(const MergedRow& row, OutputSite& site);
  void merge_qualities(const MergedRow& row, OutputSite& site) const;
  void merge_filters(const MergedRow& row, OutputSite& site);
  void collect_candidates(const SiteSource& source, bool is_first_source);
  void merge_info(const MergedRow& row, std::span<const uint32_t> allele_counts, OutputSite& site);

  const ViewPlan& plan_;
  const RowBlock& block_;
  /// False when no stored pair can reach the output.
  const bool copies_pairs_;
  Bytes id_;
  Bytes filters_;
  Bytes info_;
  std::vector<uint32_t> filter_indexes_;
  std::vector<Candidate> candidates_;
};

}  // namespace fidelis
