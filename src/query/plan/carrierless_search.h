#pragma once

#include <string>

#include "query/plan/scan_client.h"

namespace fidelis {

/// Counts a whole batch, and returns its BatchRecord.carrierless_sites. If it has more than
/// `max_run_count` runs, which is positive, the later records get the rule of an absent list, and a
/// warning is logged.
/// Errors: kConflict if the batch has a withdrawal; those of Scan::run_scan().
Result<proto::SiteRuns> find_carrierless_sites(ScanClient& client, uint64_t attempt_id,
                                               const std::string& batch_name, size_t max_run_count);

}  // namespace fidelis
