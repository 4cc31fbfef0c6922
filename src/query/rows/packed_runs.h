#pragma once

#include <deque>
#include <vector>

#include "formats/vcf/output_record.h"
#include "matrix/matrix_plan.h"
#include "matrix/matrix_row.h"
#include "matrix/packed_calls.h"

namespace fidelis {

/// Computes the GT of stored or split rows as one PackedRun per batch. The block has either cells
/// or packed rows, and no batch defines FORMAT/LEN. Not thread-safe.
class PackedRunBuilder {
 public:
  /// Both arguments must outlive the builder.
  PackedRunBuilder(const MatrixPlan& plan, const RowBlock& block)
      : plan_(plan), block_(block), batches_(plan.batches.size()) {}

  /// Sets the runs of the row's sources, and makes the others missing.
  /// Errors: those of read_genotypes().
  Status start_row(const MatrixRow& row);
  /// As count_row_alleles(), for that row.
  bool count_alleles(const MatrixRow& row, std::vector<uint32_t>& counts) const;
  /// Sets the run of a batch that is no source.
  /// Errors: those of check_mask_fields() and read_genotypes().
  Result<SiteTally> derive_run(uint32_t batch_index, const Derivation& derivation);

  /// Valid until the next start_row().
  const std::vector<PackedRun>& get_runs() const { return runs_; }

 private:
  struct BatchCalls {
    PackedRow row;
    GenotypePacker packer;
    PackedRowStorage masked_storage;
    PackedRowStorage storage;
    /// The latest assumed calls that are not all diploid, and their packed form.
    std::shared_ptr<const ReferenceCalls> assumed_calls;
    PackedRow assumed_row;
    PackedRowStorage assumed_storage;
  };

  PackedRow pack_cells(uint32_t batch_index, uint32_t site_index, const FieldCells& genotypes,
                       GenotypePacker& packer) const;
  void set_assumed_run(uint32_t batch_index, const Derivation& derivation);
  /// Appends to `evidence_`.
  Status add_evidence(uint32_t batch_index, uint32_t site_index);

  const MatrixPlan& plan_;
  const RowBlock& block_;
  std::vector<BatchCalls> batches_;
  std::vector<PackedRun> runs_;
  std::vector<PackedEvidence> evidence_;
  /// Two for each element of `evidence_` that is read from cells.
  std::deque<GenotypePacker> evidence_packers_;
  /// One for each of the others.
  std::deque<PackedRowStorage> evidence_storages_;
  ScratchArena arena_;
};

}  // namespace fidelis
