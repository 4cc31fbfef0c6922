#pragma once

#include "catalog/coordinator_context.h"
#include "maintenance/maintenance_keys.h"

/// Changes to proto::MaintenanceSettings. A request whose `request_id` has taken effect before
/// succeeds without a change.
namespace fidelis {

/// Returns a revision that has the change.
/// Errors: kUnavailable when the term has ended or etcd has no quorum.
Result<int64_t> set_maintenance_paused(Catalog& catalog, LeaderTerm term,
                                       const proto::SetMaintenancePausedRequest& request);

/// Errors: kNotFound for an unknown machine; kFailedPrecondition when the other machines could not
/// hold the stored stripes; those of EventLog::replicate_events().
Status set_machine_drained(const CoordinatorContext& context,
                           const proto::SetMachineDrainedRequest& request);

}  // namespace fidelis
