#pragma once

#include <vector>

#include "matrix/absent_cells.h"
#include "matrix/frequency_filter.h"
#include "matrix/matrix_row.h"
#include "matrix/scratch_arena.h"
#include "query/output/view/view_plan.h"
#include "query/rows/packed_runs.h"

namespace fidelis {

/// One field of one batch in a row.
struct BatchField {
  uint32_t batch_index;
  int32_t key_index;
  FieldCells cells;
  /// As in CellRun.
  bool is_temporary;
  /// For a derived GT, the call of each sample. One of unknown ploidy takes that of the row.
  const DerivedCall* calls = nullptr;
  /// Set for a GT that replaces all of this source's, and has the allele indexes of its record.
  const SiteSource* replaced_source = nullptr;
};

/// Computes the cells of the batches that do not list a row. Not thread-safe.
class DerivedCells {
 public:
  /// The arguments must outlive this. Unless `packed_runs` is null, it gets the derived calls, and
  /// get_fields() stays empty.
  DerivedCells(const ViewPlan& plan, const RowBlock& block, PackedRunBuilder* packed_runs)
      : plan_(plan),
        block_(block),
        packed_runs_(packed_runs),
        resolver_(*plan.matrix, block),
        tests_chromosome_y_samples_(tests_chromosome_y_samples(
            *plan.matrix, plan.matrix->contigs[block.contig_index].name())),
        coverages_(plan.batches.size()) {}

  /// `row` is not before the previous one. The results are valid until the next call.
  /// Errors: those of read_genotypes().
  Status derive_cells(const MatrixRow& row);

  /// A field that is not among these is missing. For a source of the row, only the called cells of
  /// GT count, and replace the stored ones, unless BatchField::replaced_source is set.
  const std::vector<BatchField>& get_fields() const { return fields_; }
  const AbsentSamples& get_samples() const { return samples_; }
  /// The number of REF alleles in the sources' calls that get_fields() makes missing.
  uint32_t get_removed_reference_count() const { return removed_reference_count_; }
  /// Returns RowFrequency::complete_call_count of the latest `row`.
  /// Errors: those of read_genotypes().
  Result<uint32_t> count_row_complete_calls(const MatrixRow& row, ScratchArena& arena) const;

 private:
  /// Counts the complete `calls` of the batch's samples that the missing fraction tests.
  template <typename Calls>
  uint32_t count_tested_calls(uint32_t batch_index, const Calls& calls,
                              uint32_t allele_count) const;
  /// The same for the calls of the latest add_genotypes(), which has returned `tally`.
  uint32_t count_derived_calls(uint32_t batch_index, const Derivation& derivation,
                               SiteTally tally) const;
  Status add_absent_batch(uint32_t batch_index);
  /// Evaluates AbsenceResolver::find_relaxed_derivation(), if the row needs its AF.
  Result<SiteTally> tally_relaxed_calls(uint32_t batch_index);
  /// Handles the samples of `source` that have no call in it, because they are inside blocks.
  Status add_uncalled_samples(const SiteSource& source);
  /// In a merged row, a source's 0 stands for the alleles that it lacks too. Makes it missing for
  /// the samples that have no reads, or that carry such an allele in `filtered_records`.
  Status mask_joined_calls(const SiteSource& source, std::span<const Evidence> filtered_records);
  /// Whether a call of a source of a merged row lacks one in the further bases of the row's
  /// alleles.
  Result<bool> has_uncovered_calls(const SiteSource& source);
  Result<EvidenceCells> read_evidence(uint32_t batch_index, const Evidence& evidence,
                                      ScratchArena& arena) const;
  /// Adds the field `key_index`, unless that is kNoKey.
  Result<SiteTally> add_genotypes(uint32_t batch_index, const Derivation& derivation,
                                  int32_t key_index);
  /// Adds the field `key_index` with each sample's least value among the records that cover it. A
  /// record's value is that of the first of `field_ids` that it has.
  void add_least_values(uint32_t batch_index, const Derivation& derivation, int32_t key_index,
                        std::initializer_list<std::optional<FieldId>> field_ids);

  const ViewPlan& plan_;
  const RowBlock& block_;
  PackedRunBuilder* const packed_runs_;
  AbsenceResolver resolver_;
  const bool tests_chromosome_y_samples_;
  /// One per batch.
  std::vector<LengthCoverage> coverages_;
  /// For the cells of one length record at a time.
  ScratchArena length_arena_;
  ScratchArena arena_;
  std::vector<BatchField> fields_;
  AbsentSamples samples_;
  uint32_t removed_reference_count_ = 0;
  /// The complete calls that get_fields() adds to those of the sources, and removes from them.
  uint32_t added_call_count_ = 0;
  uint32_t removed_call_count_ = 0;
  std::vector<EvidenceCells> evidence_cells_;
  std::vector<DerivedCall> calls_;
};

}  // namespace fidelis
