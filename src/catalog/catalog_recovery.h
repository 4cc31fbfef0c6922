#pragma once

#include "catalog/coordinator_context.h"
#include "catalog/reachable_nodes.h"
#include "catalog/voter_check.h"
#include "etcd/etcd_supervisor.h"
#include "proto/membership.pb.h"

namespace fidelis {

/// Takes the next step of plan_recovery(). A catalog that is not current is replaced by a new epoch
/// with an empty etcd cluster. Into that one, a later call merges the nodes' records, and rebuilds
/// every committed batch's stripe records from the chunk descriptors. kRecoveryKey stays set until
/// the end, so a run that fails can be repeated, and a later run fences an earlier one.
/// A current catalog is replaced too if it omits a batch that can now be restored.
/// Errors: kFailedPrecondition when machines, events or stripes are missing; kUnavailable, also
/// after each step but the last.
Result<proto::RecoverCatalogResponse> recover_catalog(const CoordinatorContext& context,
                                                      EtcdClient& etcd, EtcdSupervisor& supervisor,
                                                      VoterCheck& voter_check,
                                                      const proto::RecoverCatalogRequest& request);

}  // namespace fidelis
