#pragma once

#include <map>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "query/output/arrays/array.h"
#include "query/output/arrays/dataset_plan.h"
#include "query/output/arrays/stored_shapes.h"
#include "query/output/view/view.h"

/// What a lazy array needs before it reads a cell: the shapes, and the query of each chunk.
namespace fidelis {

/// Consecutive rows of a view.
struct RowChunk {
  /// A view of these regions has the chunk's rows, and may have others before and after them.
  RegionSet::RangesByContig regions;
  /// Of the first row: the index among the header's contigs, and the zero-based position.
  int32_t contig_index = 0;
  int64_t position = 0;
  /// The rows at that position that belong to earlier chunks.
  uint64_t skipped_row_count = 0;
  uint64_t row_count = 0;
};

struct RowIndex {
  std::vector<RowChunk> chunks;
  /// Large enough for every row.
  NamedExtents extents;
  /// make_header_arrays(), and the other arrays without a row.
  ArraySet header_arrays;
  ArraySet empty_arrays;
  /// The key of each array that has one, by array name. A mask has none.
  std::map<std::string, std::string> key_names;
  /// The INFO arrays that only a view with GT has.
  std::set<std::string> computed_array_names;
  /// Those with a selected sample.
  std::vector<std::string> batch_names;
  DatasetPlan plan;
  /// As View::warnings.
  std::vector<std::string> warnings;
};

/// Scans the sites of a view, and divides its rows into chunks of `chunk_row_count`, or of a
/// default size for 0. It reads cells only if the rows depend on them, and for FORMAT keys with
/// vectors of strings. Errors: those of open_view() and Scan::run_scan();
/// kConflict after a withdrawal during the call; kCancelled.
Result<RowIndex> index_rows(ScanClient& client, const ScanRequest& request,
                            const ViewOptions& options, uint64_t chunk_row_count,
                            const std::stop_token& stop_token);

}  // namespace fidelis
