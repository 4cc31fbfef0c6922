#pragma once

#include <optional>
#include <vector>

#include "matrix/allele_split.h"
#include "query/exec/batch_query_builder.h"
#include "query/exec/node_summer.h"

namespace fidelis {

/// A JointTerm, with the records of a block.
struct JointWeight {
  uint32_t batch_index = 0;
  /// These two are as in VariantMatch.
  uint32_t entry_index = 0;
  uint16_t variant_number = 0;
  RowWeight weight;
  std::vector<std::vector<AlleleSource>> alleles;
};

/// What the calls of one split row add to the sums.
struct RowWeights {
  bool is_summed() const { return common.call_weight > 0; }
  const RowWeight& get_weight(size_t batch_index) const {
    return by_batch.empty() ? common : by_batch[batch_index];
  }

  RowWeight common;
  /// Unless it is empty, it replaces `common` in the sums.
  std::vector<RowWeight> by_batch;
  /// Each is of a batch that lists the row.
  std::vector<JointWeight> joint_weights;
  /// The weights of other alleles of the row's records.
  std::vector<std::pair<AlleleSource, RowWeight>> allele_weights;
  /// Whether the frequency filter has already been applied to the weights.
  bool is_filtered = false;
};

/// Turns consecutive split rows into the terms of each batch. Not thread-safe.
class TermBuilder {
 public:
  /// Both arguments must outlive the builder.
  TermBuilder(const MatrixPlan& plan, const ScanSnapshot& snapshot);

  /// The following rows are those of `block`, which must outlive their add_row().
  void start_block(const RowBlock& block);
  void add_row(const AlleleRow& row, const RowWeights& weights);

  uint64_t get_size_bytes() const { return queries_.get_size_bytes() + term_bytes_; }
  /// Call it once, after the last row. Errors: those of MatrixPlan::get_status().
  Result<std::vector<BatchTerms>> finish_terms();

 private:
  struct DerivedTerm {
    uint32_t batch_index = 0;
    /// From BatchQueryBuilder::request_derivation().
    const uint32_t* derivation_index = nullptr;
    RowWeight weight;
  };

  void add_listed_term(const AlleleSource& source, const RowWeight& weight);
  void add_joint_term(const JointWeight& joint);
  /// Adds the resolver's current derivation.
  void add_derivation(uint32_t batch_index, const RowWeight& weight);

  const MatrixPlan& plan_;
  BatchQueryBuilder queries_;
  std::optional<AbsenceResolver> resolver_;
  std::vector<BatchTerms> terms_;
  std::vector<DerivedTerm> derived_terms_;
  uint64_t term_bytes_ = 0;
};

}  // namespace fidelis
