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

  bool has_alleles() const { return next_allele_index_ < alleles_.size(); }
  /// Removes the next allele. Its carriers get their names only now, since those are large.
  AlleleCount take_allele(const ScanSnapshot& snapshot);

 private:
  /// A batch's record that lists an allele.
  struct ListedTerm {
    uint32_t row_index;
    uint32_t batch_index;
    uint64_t site_key;
    /// First among the record's ALT alleles, and then into GenotypeCounts::alleles.
    uint32_t allele_offset;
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
  void add_counts(const MatrixPlan& plan);

  std::vector<AlleleCount> alleles_;
  /// Ascending by row.
  std::vector<ListedTerm> listed_terms_;
  std::vector<DerivedTerm> derived_terms_;
  /// These three are by batch.
  std::vector<BatchQuery> queries_;
  std::vector<std::map<Derivation, uint32_t>> derivation_indexes_;
  std::vector<BatchCounts> counts_;
  size_t next_allele_index_ = 0;
  size_t next_term_index_ = 0;
};

}  // namespace fidelis
