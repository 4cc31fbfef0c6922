#pragma once

#include <span>
#include <string>
#include <vector>

#include "query/output/arrays/array.h"
#include "query/output/arrays/array_schema.h"
#include "query/rows/column_batch.h"

namespace fidelis {

/// The location of one row's cells, which are contiguous and may be unaligned.
struct RowLayout {
  int64_t buffer_index = 0;
  int64_t offset = 0;
  /// An ElementType. A cell of kString is one text of `value_count` bytes, padded with NUL.
  int64_t element_type = 0;
  /// Per cell; 0 if the record lacks the key.
  int64_t value_count = 0;
};

/// One FORMAT key of consecutive records, each in its own type and vector length. Numbers have the
/// conventions of Array.
struct RaggedArray {
  std::string name;
  /// Whether the rows have no dimension for the values of a cell.
  bool is_scalar = false;
  std::vector<Buffer> buffers;
  std::vector<RowLayout> rows;
};

/// The decoded cells of one FORMAT key.
struct RaggedSource {
  const FormatColumn& column;
  size_t sample_count = 0;
  /// Owns the rows of `column`. Ascending by address.
  std::span<const Buffer> storage;
  /// As in ViewPlan.
  std::span<const uint32_t> sample_order;
};

/// Appends the array of `key`, followed by call_genotype_phased for GT, or by its mask if a stored
/// value is -1 or -2. It may convert the cells of `source` in place and share their storage, so
/// nothing else may read them afterwards.
void append_ragged_arrays(const ArrayKey& key, const RaggedSource& source,
                          std::vector<RaggedArray>& arrays);

}  // namespace fidelis
