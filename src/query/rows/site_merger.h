#pragma once

#include <vector>

#include "formats/vcf/output_record.h"
#include "matrix/matrix_row.h"
#include "query/output/view/view_plan.h"

namespace fidelis {

/// Computes the columns up to FILTER of rows across batches; docs/reference/querying.md has the
/// rules. Not thread-safe.
class SiteMerger {
 public:
  /// Both arguments must outlive the merger.
  SiteMerger(const ViewPlan& plan, const RowBlock& block) : plan_(plan), block_(block) {}

  /// QUAL and FILTER come from `sampled_sources`, the sources with a selected sample. `site` is
  /// valid until the next call.
  void merge_site(const MatrixRow& row, std::span<const SiteSource> sampled_sources,
                  OutputSite& site);

 private:
  void merge_ids(const MatrixRow& row, OutputSite& site);
  void merge_qualities(std::span<const SiteSource> sources, OutputSite& site) const;
  void merge_filters(std::span<const SiteSource> sources, OutputSite& site);

  const ViewPlan& plan_;
  const RowBlock& block_;
  Bytes id_;
  Bytes formatted_id_;
  Bytes filters_;
  std::vector<uint32_t> filter_indexes_;
};

}  // namespace fidelis
