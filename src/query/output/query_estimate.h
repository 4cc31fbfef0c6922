#pragma once

#include "formats/output_format.h"
#include "query/output/view/view_options.h"
#include "query/plan/scan_client.h"

namespace fidelis {

/// The size of a query, from its sites alone.
struct QueryEstimate {
  /// Before the filters that depend on calls.
  uint64_t row_count = 0;
  uint64_t sample_count = 0;
  /// What the estimate itself has read, as the query will.
  uint64_t site_bytes = 0;
  /// The selected fields in the cheaper layout's pages. Sparse chunks and tasks may save most of
  /// it.
  uint64_t tile_bytes = 0;
  /// Of the records without compression; absent if it depends on the calls.
  std::optional<uint64_t> output_bytes;
};

/// Estimates a `view` with `options` and `format`. It reads no cell, except for the spans of a
/// pending withdrawal. Errors: those of open_view() and Scan::run_scan().
Result<QueryEstimate> estimate_view(ScanClient& client, ScanRequest request, ViewOptions options,
                                    const OutputFormat& format);
/// The same for `count`, whose table has `group_count` lines per row.
Result<QueryEstimate> estimate_count(ScanClient& client, ScanRequest request,
                                     const MatrixOptions& matrix, size_t group_count);
/// The same for `calls`.
Result<QueryEstimate> estimate_calls(ScanClient& client, ScanRequest request,
                                     const MatrixOptions& matrix,
                                     std::optional<std::vector<std::string>> field_names);

std::string format_estimate_json(const QueryEstimate& estimate);

}  // namespace fidelis
