#pragma once

#include <map>
#include <memory>
#include <vector>

#include "matrix/allele_split.h"
#include "query/count/allele_count.h"
#include "query/count/node_counter.h"

namespace fidelis {

/// Consecutive alleles of one block.
struct BlockAlleles {
  std::shared_ptr<const RowBlock> block;
  std::vector<AlleleRow> rows;
};

/// Consecutive alleles that are counted with one request per tile. Not thread-safe.
class AlleleGroup {
 public:
  /// Errors: those of NodeCounter::count_batches().
  static Result<AlleleGroup> count_alleles(const MatrixPlan& plan, NodeCounter& counter,
                                           std::vector<BlockAlleles> parts);

  bool has_alleles() const { return next_allele_index_ < rows_.size(); }
  /// Moves the next allele into an empty `count`. Its carriers get their names only now, since
  /// those are large.
  void take_allele(const ScanSnapshot& snapshot, AlleleCount& count);

 private:
  struct Row {
    std::string_view contig;
    /// In `parts_`.
    AlleleRow* listed;
    AbsentSamples absent_samples;
  };
  /// A batch whose calls of an allele come from a Derivation.
  struct DerivedTerm {
    uint32_t row_index;
    uint32_t batch_index;
    Absence absence;
    /// Into BatchQuery::derivations.
    const uint32_t* derivation_index;
  };

  void add_alleles(const MatrixPlan& plan, BlockAlleles& part);
  void finish_queries();

  std::vector<BlockAlleles> parts_;
  std::vector<Row> rows_;
  /// One per source of each row.
  std::vector<uint64_t> source_keys_;
  std::vector<DerivedTerm> derived_terms_;
  /// These four are by batch.
  std::vector<BatchQuery> queries_;
  std::vector<std::map<Derivation, uint32_t>> derivation_indexes_;
  std::vector<BatchCounts> counts_;
  /// Where the search for the next source in BatchQuery::sites starts.
  std::vector<size_t> latest_site_indexes_;
  size_t next_allele_index_ = 0;
  size_t next_source_index_ = 0;
};

}  // namespace fidelis
