#pragma once

#include "base/mutex.h"
#include "catalog/coordinator_context.h"
#include "cluster/failure_monitor.h"
#include "coordinator/operations/access_service.h"
#include "etcd/etcd_supervisor.h"
#include "maintenance/call_group.h"

namespace fidelis {

/// Records the nodes' heartbeats in the registry, and answers them. On a large cluster a node sends
/// each heartbeat to one voter, which relays it to the others in batches: a call per node and
/// second took half of a loaded 1-core voter (journal/catalog.md). Thread-safe.
class HeartbeatService {
 public:
  HeartbeatService(const CoordinatorContext& context, const EtcdSupervisor& supervisor,
                   const AccessService& access, const MonotonicClock& clock);

 private:
  Result<proto::HeartbeatResponse> answer_heartbeat(proto::HeartbeatRequest request);
  void relay_heartbeats();

  const CoordinatorContext& context_;
  const EtcdSupervisor& supervisor_;
  const AccessService& access_;
  /// Of the other voters, by address.
  FailureMonitor<std::string> relay_monitor_;
  Mutex mutex_;
  proto::RelayHeartbeatsRequest batch_ FIDELIS_GUARDED_BY(mutex_);
  /// Whether the cluster is large, and batches reach a majority of the voters.
  bool is_relaying_ FIDELIS_GUARDED_BY(mutex_) = false;
  CallGroup calls_;
  PeriodicTask relay_task_;
};

}  // namespace fidelis
