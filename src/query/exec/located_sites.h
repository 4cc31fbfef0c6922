#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "query/exec/pipeline/site_locator.h"
#include "query/exec/scan_plan.h"

/// Runs only the first step of a scan, for the probes that need its result.
namespace fidelis {

struct LocatedSites {
  /// One per batch of the snapshot.
  std::vector<LocatedBatch> batches;
};

/// Adds the site columns that a scan needs to merge and to redact the rows of `snapshot`.
void add_required_columns(const ScanSnapshot& snapshot, ScanRequest& request);

/// The results point into the arguments. Errors: those of plan_batch().
Result<std::vector<BatchPlan>> plan_batches(const ScanSnapshot& snapshot,
                                            const std::optional<RegionSet>& regions);

/// Calls `visit_group` with the batch index and the finished locator of each GroupPlan, in order
/// within a batch. Adds the reads to `stats`. Errors: those of Scan::run_scan().
Status visit_located_groups(ScanResources& resources, const ScanPlan& plan,
                            std::span<const BatchPlan> batch_plans, ScanStats& stats,
                            const std::function<void(size_t, SiteLocator&)>& visit_group);

/// Sets `plan.located_sites` if the regions have so few sites that one search returns them. The
/// site columns must not change afterwards. Errors: those of Scan::run_scan().
Status locate_sites(ScanResources& resources, ScanPlan& plan);

/// Call it when the regions have changed after locate_sites().
void discard_located_pages(ScanPlan& plan);

}  // namespace fidelis
