#pragma once

#include "catalog/coordinator_context.h"

namespace fidelis {

/// Brings a catalog that is behind the nodes' records up to them: replays the events, and rebuilds
/// every committed batch's stripe records from the chunk descriptors. It changes nothing on the
/// nodes. kRecoveryKey stays set until the end, so a run that fails can be repeated, and a later
/// run fences an earlier one. A catalog that is not behind is left as it is.
/// Errors: kFailedPrecondition when machines, events or stripes are missing; kUnavailable.
Result<proto::RecoverCatalogResponse> recover_catalog(const CoordinatorContext& context,
                                                      EtcdClient& etcd,
                                                      const proto::RecoverCatalogRequest& request);

}  // namespace fidelis
