#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "matrix/allele_split.h"

namespace fidelis {

/// Finds, for stored and merged rows, the alleles that one batch lists in several records. The
/// block needs its context. Not thread-safe.
class RepeatedSourceIndex {
 public:
  /// Both arguments must outlive the index.
  RepeatedSourceIndex(const MatrixPlan& plan, const RowBlock& block) : plan_(plan), block_(block) {}

  /// Returns where the batch's other records that pass the filters list an allele of this one.
  /// The result is empty for a batch without selected samples.
  std::span<const AlleleSource> find_sources(uint32_t batch_index, uint32_t site_index);

 private:
  using SourcesBySite = std::map<uint32_t, std::vector<AlleleSource>>;

  SourcesBySite index_batch(uint32_t batch_index) const;

  const MatrixPlan& plan_;
  const RowBlock& block_;
  /// By batch; filled on first use.
  std::vector<std::optional<SourcesBySite>> batches_;
};

}  // namespace fidelis
