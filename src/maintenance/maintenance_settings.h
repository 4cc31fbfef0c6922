#pragma once

#include "catalog/coordinator_context.h"
#include "maintenance/maintenance_keys.h"

/// Changes to proto::MaintenanceSettings.
namespace fidelis {

/// Errors: kUnavailable when the term has ended or etcd has no quorum.
Status set_maintenance_paused(Catalog& catalog, LeaderTerm term,
                              const proto::SetMaintenancePausedRequest& request);

/// Errors: kNotFound for an unknown machine; kFailedPrecondition when the other machines could not
/// hold the stored stripes; those of EventLog::replicate_events().
Status set_machine_drained(const CoordinatorContext& context,
                           const proto::SetMachineDrainedRequest& request);

}  // namespace fidelis
