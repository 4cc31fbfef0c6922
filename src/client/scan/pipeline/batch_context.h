#pragma once

#include <map>
#include <memory>

#include "client/scan/fetch/slot_read.h"
#include "client/scan/pipeline/scan_limits.h"

namespace fidelis {

/// What the readers of one batch share. Use it on the scan's control thread.
struct BatchContext {
  FetchContext& fetch;
  const ScanRequest& request;
  const BatchPlan& plan;
  const BatchLimits& limits;
  /// The spans of a site group share its slots.
  std::map<const proto::LocatedSlot*, std::weak_ptr<SlotState>> slot_states;

  std::shared_ptr<SlotState> get_slot_state(const proto::LocatedSlot& located) {
    std::weak_ptr<SlotState>& weak_state = slot_states[&located];
    if (auto state = weak_state.lock()) return state;
    auto state = std::make_shared<SlotState>(
        SlotState{plan.batch, located.stripe_index(), located.slot_index(), located.slot()});
    weak_state = state;
    return state;
  }
};

}  // namespace fidelis
