#pragma once

#include <functional>
#include <map>
#include <vector>

#include "executor/event_loop.h"
#include "executor/scan_resources.h"

namespace fidelis {

/// The current grants of one scan. Use it on the scan's control thread.
class GrantDirectory {
 public:
  using Callback = std::function<void(Status)>;

  GrantDirectory(ScanResources& resources, EventLoop& loop) : resources_(resources), loop_(loop) {}

  SlotGrant find_grant(const ScanBatch& batch, uint32_t stripe_index, uint32_t slot_index) const;
  /// Whether the scan's user needs a grant for the slot and has none. After a restripe, the grants
  /// cover either the former stripes or the new ones.
  bool lacks_grant(const ScanBatch& batch, uint32_t stripe_index, uint32_t slot_index) const;

  /// Replaces the grants of `batch`, in one call for all the reads that a node has refused them to,
  /// and then runs `callback` as an event. `batch` must outlive the directory. Errors: the
  /// coordinator's; kConflict when a withdrawal affects the scan.
  void renew_grants(const ScanBatch& batch, Callback callback);

 private:
  struct Renewal {
    /// Null until the first has succeeded.
    std::shared_ptr<const BatchGrants> grants;
    /// Not empty while the call is pending.
    std::vector<Callback> waiters;
  };

  Status store_response(const ScanBatch& batch, Result<proto::GetGrantsResponse> reply);

  ScanResources& resources_;
  EventLoop& loop_;
  std::map<const ScanBatch*, Renewal> renewals_;
};

}  // namespace fidelis
