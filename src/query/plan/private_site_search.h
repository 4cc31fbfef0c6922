#pragma once

#include <functional>

#include "query/exec/scan_plan.h"
#include "query/plan/scan_client.h"

namespace fidelis {

/// Has `complete_plan` add a snapshot to `plan`, whose request has `finds_private_records`, and
/// replaces each ScanBatch::needs_carrier_search by `private_site_keys`. Only the cells of the
/// snapshot's samples tell these, so a later search would fail after a further withdrawal.
///
/// If one comes during the search, it calls `complete_plan` again with the original `plan`. The
/// default only fetches the snapshot. Blocks. Errors: those of `complete_plan` and of
/// Scan::run_scan(); kConflict only for a withdrawal that would fail the scan anyway.
Status plan_with_private_sites(ScanClient& client, ScanPlan& plan,
                               const std::function<Status(ScanPlan&)>& complete_plan = {});

}  // namespace fidelis
