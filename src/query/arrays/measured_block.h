#pragma once

#include <vector>

#include "base/result.h"
#include "matrix/row_block.h"
#include "query/arrays/array_schema.h"
#include "query/view/column_batch.h"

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

/// A block of a scan with its output rows.
struct MeasuredBlock {
  RowBlock block;
  /// Without cells unless ViewPlan::keeps_stored_cells().
  ColumnBatch columns;
  ArrayExtents extents;
};

/// Errors: those of visit_block_records().
Result<MeasuredBlock> measure_block(const ArraySchema& schema, RowBlock block);

}  // namespace fidelis
