#pragma once

#include <array>
#include <vector>

#include "base/result.h"
#include "formats/vcf/output_record.h"
#include "matrix/matrix_row.h"
#include "matrix/scratch_arena.h"
#include "query/output/view/view_plan.h"
#include "query/rows/derived_cells.h"

namespace fidelis {

/// Gives each FORMAT field of a row one shape across the batches, and the samples their output
/// order. Cells that need no change are not copied. Not thread-safe.
class CellMerger {
 public:
  /// Both arguments must outlive the merger.
  CellMerger(const ViewPlan& plan, const RowBlock& block);

  /// Sets the fields and runs of `record`, which are valid until the next call.
  /// Errors: kFailedPrecondition when batches store a field with incompatible types, or when a
  /// vector cannot be remapped to the row's alleles.
  Status merge_cells(const MatrixRow& row, std::span<const BatchField> derived_fields,
                     OutputRecord& record);

 private:
  struct MissingRow {
    OutputField field;
    const uint8_t* cells = nullptr;
  };

  Status collect_source_fields(const MatrixRow& row, const SiteSource& source,
                               OutputRecord& record);
  Result<FieldCells> remap_field(const MatrixRow& row, const SiteSource& source,
                                 const FieldCells& cells, AlleleDependence dependence);
  /// Errors: kConflict if absent cells would take a ploidy of BatchRows::lowered_ploidy_sites.
  Status check_stored_ploidies(const MatrixRow& row,
                               std::span<const BatchField> derived_fields) const;
  Status choose_shapes(OutputRecord& record) const;
  /// Readers take the ploidy of DS from GT, so a batch with DS and no GT gets "./.", never ".".
  void keep_dosages_diploid(const MatrixRow& row, OutputRecord& record) const;
  /// Writes the calls of `derived` over its batch's GT. Returns false if that has none.
  bool fill_uncalled_cells(const BatchField& derived);
  CellRun convert_cells(const BatchField& source, FieldShape shape);
  /// Gives each field one run: a row of missing cells, overwritten with those of the sources.
  void join_runs(OutputRecord& record);
  /// Gives each field a run per batch.
  void convert_runs(OutputRecord& record);
  CellRun get_missing_cells(const OutputField& field, uint32_t sample_count);

  const ViewPlan& plan_;
  const RowBlock& block_;
  const bool joins_runs_;
  /// Per batch, the index of its first sample in batch order.
  std::vector<uint32_t> first_samples_;
  /// Per field, the cells that join_runs() writes.
  std::vector<uint8_t*> joined_rows_;
  ScratchArena arena_;
  std::vector<BatchField> source_fields_;
  /// A direct-mapped cache of ViewPlan::missing_cells, which takes a lock.
  std::array<MissingRow, 64> missing_rows_;
};

/// Replaces the runs of `record` by one per field in `arena`, in ViewPlan::sample_order.
void reorder_samples(std::span<const uint32_t> sample_order, ScratchArena& arena,
                     OutputRecord& record);

}  // namespace fidelis
