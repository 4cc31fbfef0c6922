#pragma once

#include <span>
#include <vector>

#include "formats/vcf/output_record.h"
#include "matrix/absent_cells.h"
#include "matrix/matrix_row.h"
#include "matrix/scratch_arena.h"
#include "query/output/view/view_plan.h"

namespace fidelis {

/// Computes the INFO of rows across batches (docs/reference/querying.md). Not thread-safe.
class InfoMerger {
 public:
  /// Both arguments must outlive the merger.
  InfoMerger(const ViewPlan& plan, const RowBlock& block);

  /// Sets the INFO of `site`, which is valid until the next call. `allele_counts` is from
  /// count_row_alleles(), with the calls of `absent_samples` added.
  void merge_info(const MatrixRow& row, std::span<const uint32_t> allele_counts,
                  const AbsentSamples& absent_samples, OutputSite& site);

 private:
  /// An INFO pair of the row, and the number of sources that agree with it; 0 once one disagrees.
  struct Candidate {
    int32_t key_index;
    TypedValue value;
    size_t source_count;
  };

  void order_sources(const MatrixRow& row);
  /// `source_index` is into `sources_`.
  void add_source(const MatrixRow& row, size_t source_index);
  void add_pair(const MatrixRow& row, size_t source_index, const InfoPair& pair);
  /// Returns nothing for a value that does not fit the alleles of its record.
  std::optional<TypedValue> remap_value(const MatrixRow& row, const SiteSource& source,
                                        int32_t key_index, const InfoPair& pair);
  /// Returns false when the values differ. Per-allele values complete each other.
  bool combine_values(Candidate& candidate, const TypedValue& value);

  const ViewPlan& plan_;
  const RowBlock& block_;
  /// False when no stored pair can reach the output.
  const bool copies_pairs_;
  ScratchArena arena_;
  /// The row's sources with a selected sample, and then the others, which give only the keys that
  /// define the alleles.
  std::vector<const SiteSource*> sources_;
  size_t sampled_source_count_ = 0;
  std::vector<Candidate> candidates_;
  /// The candidates that all earlier sources agree on, and whose key the current one has not had.
  size_t pending_count_ = 0;
  /// By output key index, an index into `candidates_` that may be left from an earlier row.
  std::vector<uint32_t> candidate_indexes_;
};

}  // namespace fidelis
