#pragma once

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "query/plan/scan_client.h"

namespace fidelis {

/// Opens a further scan of a running query, whose batches had `attempt_ids`. Every name in
/// `request` is valid in the query's snapshot, so an unknown one has been withdrawn since.
/// Errors: kConflict for such a name, or if another batch has taken a name; the others of
/// ScanClient::open_scan().
inline Result<std::unique_ptr<Scan>> open_dependent_scan(ScanClient& client,
                                                         const std::vector<uint64_t>& attempt_ids,
                                                         ScanRequest request) {
  Result<std::unique_ptr<Scan>> scan = client.open_scan(std::move(request));
  if (scan.has_code(ErrorCode::kNotFound)) {
    return make_error(ErrorCode::kConflict,
                      "selected data has been withdrawn during the scan ({}); run the query again",
                      scan.get_error().message);
  }
  if (!scan) return scan;
  for (const ScanBatch& batch : (*scan)->get_snapshot().batches) {
    if (std::ranges::count(attempt_ids, batch.manifest->attempt_id()) != 0) continue;
    return make_error(ErrorCode::kConflict,
                      "batch \"{}\" has been withdrawn during the scan; run the query again",
                      batch.manifest->batch_name());
  }
  return scan;
}

}  // namespace fidelis
