#pragma once

#include <map>
#include <memory>

#include "executor/slot_read.h"
#include "operators/site_request.h"
#include "query/exec/pipeline/scan_limits.h"

namespace fidelis {

/// What the readers of one batch share. Use it on the scan's control thread.
class BatchContext {
 public:
  BatchContext(FetchContext& fetch_context, const ScanRequest& scan_request,
               const BatchPlan& batch_plan, const BatchLimits& batch_limits);

  /// The GroupPlans of a site group share its slots, and a pending read of an index.
  std::shared_ptr<SlotState> get_slot_state(const proto::LocatedSlot& located);
  std::shared_ptr<SlotRead> start_index_read(const std::shared_ptr<const SlotSources>& sources);

  /// The same for every read of a site group. Short scans choose at random, which spreads a hot
  /// region. Long ones spread their chunks evenly over the nodes, and those of the same site groups
  /// choose alike, so that the nodes read and cache only one copy.
  bool prefers_site_replica(uint32_t site_group_index) const;

  FetchContext& fetch;
  const ScanRequest& request;
  const BatchPlan& plan;
  const BatchLimits& limits;
  const std::shared_ptr<const SiteRequest> site_request;
  /// By the plan, of all its groups.
  const uint64_t estimated_site_count;
  /// False when the scan's site pages would only flush the client's cache.
  const bool caches_site_pages;
  /// For the compressed sample-major units of the tiles that hold them.
  ByteBudget long_unit_budget{limits.max_stage_size_bytes};

 private:
  const uint64_t seed_ = Clock::now().time_since_epoch().count();
  /// By site group. Empty for a short scan.
  std::map<uint32_t, bool> replica_choices_;
  std::map<const proto::LocatedSlot*, std::weak_ptr<SlotState>> slot_states_;
};

}  // namespace fidelis
