#pragma once

#include "catalog/catalog.h"
#include "coordinator/maintenance/maintenance_keys.h"

/// Changes to proto::MaintenanceSettings. Each returns a revision that has the change.
/// Errors: kUnavailable when the term has ended or etcd has no quorum.
namespace fidelis {

Result<int64_t> set_maintenance_paused(Catalog& catalog, LeaderTerm term, bool is_paused);

/// Errors: kNotFound for an unknown machine; kFailedPrecondition when the other machines could not
/// hold the stored stripes.
Result<int64_t> set_machine_drained(Catalog& catalog, LeaderTerm term, const std::string& machine,
                                    bool is_drained);

}  // namespace fidelis
