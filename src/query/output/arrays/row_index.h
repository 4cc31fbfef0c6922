#pragma once

#include <map>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "query/output/arrays/array.h"
#include "query/output/arrays/measured_block.h"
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

/// ArrayExtents by array name, so that they apply to views with any subset of the keys.
struct NamedExtents {
  struct Key {
    FieldShape shape;
    bool needs_mask = false;
  };
  uint32_t allele_count = 1;
  std::map<std::string, Key> keys;

  /// Returns extents without rows.
  ArrayExtents select_keys(const ArraySchema& schema) const;
};

/// What the views of a RowIndex's chunks must share with the view that was indexed.
struct PinnedSnapshot {
  /// For ScanRequest::contig_order.
  std::vector<std::string> contig_order;
  /// Identifies the selected batches and samples.
  std::string sample_digest;
  /// By INFO key, the indexes of the selected batches that return it.
  std::map<std::string, std::vector<uint32_t>> info_key_batches;
  /// For ScanRequest: of several batches, those without a withdrawn sample.
  std::vector<std::string> stored_ploidy_batch_names;
  /// By contig, identifies where each batch has a sample of known ploidy, selected or not.
  std::map<std::string, std::string> known_ploidy_ranges;
  /// By index of a batch with FORMAT/LEN, its withdrawn sample count. The withdrawal of any sample
  /// may shorten its spans.
  std::map<uint32_t, uint32_t> span_versions;
  /// For ScanRequest.
  KeyVersions key_versions;
  /// By batch, Scan::estimate_stored_site_size() of all indexed rows.
  std::vector<double> stored_site_sizes;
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
  PinnedSnapshot snapshot;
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

/// As open_view(), for a request that selects no more than the one of `snapshot` did.
/// Errors: also kConflict when a withdrawal has changed what the view returns.
Result<View> open_pinned_view(ScanClient& client, ScanRequest request, const ViewOptions& options,
                              const PinnedSnapshot& snapshot);

}  // namespace fidelis
