#pragma once

#include <functional>

#include "matrix/record.h"
#include "query/plan/scan_client.h"

namespace fidelis {

/// Opens a scan of `columns` of the sites of one batch of `snapshot`, which is that of `request`.
/// Errors: those of ScanClient::open_planned_scan().
Result<std::unique_ptr<Scan>> open_site_probe(ScanClient& client, const ScanRequest& request,
                                              const ScanSnapshot& snapshot, ScanBatch batch,
                                              SiteColumnMask columns);

/// Reads `columns` of the sites of one batch of `snapshot`, which is that of `request`, until
/// `is_match` holds for a record. Errors: those of Scan::run_scan().
Result<bool> has_matching_record(ScanClient& client, const ScanRequest& request,
                                 const ScanSnapshot& snapshot, size_t batch_index,
                                 SiteColumnMask columns,
                                 const std::function<bool(const Record&)>& is_match);

}  // namespace fidelis
