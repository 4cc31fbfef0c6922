#pragma once

#include <atomic>
#include <memory>

#include "catalog/coordinator_context.h"

namespace fidelis {

/// Until the returned handle is destroyed, stores Manifest.record_kinds and
/// Manifest.measured_ploidies for each committed batch of an earlier version that needs them. It
/// starts a batch only while `is_leader` holds and maintenance is not paused. The result depends
/// only on the records, so it needs neither an event nor the leader's fence.
[[nodiscard]] std::shared_ptr<void> start_ploidy_migration(const CoordinatorContext& context,
                                                           const std::atomic<bool>& is_leader);

}  // namespace fidelis
