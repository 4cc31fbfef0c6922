#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"
#include "matrix/row_block.h"
#include "query/arrays/array_schema.h"

namespace fidelis {

/// The sizes that arrays need to hold some rows.
struct ArrayExtents {
  size_t row_count = 0;
  uint32_t allele_count = 1;
  /// By ArraySchema::keys: the widest type and the longest vector. The length of a string vector
  /// counts its comma-separated values.
  std::vector<FieldShape> shapes;
  /// By ArraySchema::keys: whether a stored value is -1 or -2, which the sentinels also are.
  std::vector<bool> needs_mask;

  void add_extents(const ArrayExtents& other);
};

/// A block of a scan with the site columns of its output rows.
struct MeasuredBlock {
  RowBlock block;
  /// One site per output row, with the indexes of the output header. INFO is get_info().
  std::shared_ptr<const SiteBlock> sites;
  /// Set unless INFO is that of `sites`.
  std::optional<InfoColumn> computed_info;
  ArrayExtents extents;

  const InfoColumn& get_info(const ViewPlan& plan) const {
    return computed_info ? *computed_info : plan.options.get_info_column(*sites);
  }
};

/// Whether the output rows are one batch's rows, with its cells as they are stored. They are then
/// converted by column: with one sample, an OutputRecord per row costs several times the decoding.
inline bool returns_stored_rows(const ViewPlan& plan) {
  return plan.keeps_stored_cells() && !plan.options.is_non_reference_only &&
         !plan.options.matrix.filter_names;
}

/// Errors: those of visit_block_records().
Result<MeasuredBlock> measure_block(const ArraySchema& schema, RowBlock block);

}  // namespace fidelis
