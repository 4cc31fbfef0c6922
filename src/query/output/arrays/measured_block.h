#pragma once

#include <optional>
#include <vector>

#include "base/result.h"
#include "matrix/row_block.h"
#include "query/output/arrays/array_schema.h"
#include "query/rows/column_batch.h"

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

/// The cells of all samples in one field of an output row.
struct CopiedField {
  size_t row_index = 0;
  OutputField field;
  Buffer cells;
};

/// A block of a scan with its output rows.
struct MeasuredBlock {
  RowBlock block;
  /// Without cells unless ViewPlan::keeps_stored_cells().
  ColumnBatch columns;
  ArrayExtents extents;
  /// If set, these replace `block` and the cells of `columns`.
  std::optional<std::vector<CopiedField>> copied_fields;
};

/// Errors: those of visit_block_records().
Result<MeasuredBlock> measure_block(const ArraySchema& schema, RowBlock block);

/// For a `schema` without FORMAT keys. The result has no cells.
MeasuredBlock measure_site_columns(const ArraySchema& schema, ColumnBatch columns);

/// If the filters have rejected most rows of `measured`, copies the cells of the others and
/// releases the block. Errors: those of visit_block_records().
Status release_rejected_rows(const ArraySchema& schema, MeasuredBlock& measured);

}  // namespace fidelis
