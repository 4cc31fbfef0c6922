#pragma once

#include <map>

#include "matrix/private_records.h"
#include "query/exec/pipeline/row_queue.h"
#include "query/rows/usage_reader.h"

namespace fidelis {

/// Finds a scan's private records: by the marks of an erasure, and until then by Usage tasks on the
/// remaining samples. Thread-safe.
class PrivateSiteFinder {
 public:
  /// `reader` may be null unless a batch has `needs_carrier_search`. Both must outlive the object.
  PrivateSiteFinder(const ScanSnapshot& snapshot, UsageReader* reader);

  /// False if `slices` has a site that neither this class nor a FieldRedactor can omit.
  bool may_omit_all_sites(const BlockSlices& slices) const;

  /// Sets BlockSlices::private_sites. Blocks. Errors: those of UsageReader::read_usage().
  Status find_sites(BlockSlices& slices) const;

 private:
  Result<std::vector<bool>> search_carriers(size_t batch_index,
                                            std::span<const RowSlice> slices) const;

  const ScanSnapshot& snapshot_;
  UsageReader* const reader_;
  /// By index, for the batches with `needs_carrier_search`.
  std::map<size_t, PrivateCandidates> candidates_;
};

}  // namespace fidelis
