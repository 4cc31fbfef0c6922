#pragma once

#include <optional>

#include "matrix/call_mask.h"
#include "matrix/matrix_plan.h"

namespace fidelis {

/// A record to which a rule of the query's mask cannot be applied.
struct UndecidedMask {
  const MaskRule* rule = nullptr;
  uint32_t batch_index = 0;
  uint32_t contig_index = 0;
  int64_t position = 0;

  /// Returns the kInvalidArgument of a query that uses one of its calls.
  Error make_record_error(const MatrixPlan& plan) const;
};

/// Needs only the site columns of `block`.
std::optional<UndecidedMask> find_undecided_mask(const MatrixPlan& plan, const RowBlock& block,
                                                 uint32_t batch_index, uint32_t site_index);

/// Errors: that of UndecidedMask if the record has a call; those of read_genotypes().
Status check_mask_fields(const MatrixPlan& plan, const RowBlock& block, uint32_t batch_index,
                         uint32_t site_index, ScratchArena& arena);

/// For a batch with a withdrawal, whose records may have lost a field that only had missing values:
/// replaces AbsentMaskField::kError by kMask, with a warning at the first such record.
void mask_absent_fields(BatchRules& rules);

}  // namespace fidelis
