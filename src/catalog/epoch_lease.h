#pragma once

#include <functional>
#include <optional>

#include "base/mutex.h"
#include "base/periodic_task.h"
#include "base/shared_request.h"
#include "catalog/epoch_policy.h"
#include "catalog/node_registry.h"
#include "rpc/rpc_client.h"

namespace fidelis {

/// Stops the readers of an epoch that a recovery has replaced. Its voters may still form a quorum,
/// so only the nodes can tell; some of them are asked for their fence every second. Thread-safe.
class EpochLease {
 public:
  /// EtcdSupervisor::probe_epoch_number().
  using CoordinatorProbe = std::function<std::optional<uint32_t>()>;

  EpochLease(const NodeRegistry& registry, RpcClient& rpc_client,
             CoordinatorProbe probe_coordinators);

  /// Succeeds if no epoch after `epoch_number` had acknowledged a change before the call. Waits for
  /// new answers of 4 machines. Errors: kUnavailable; kBusy when a node is only slow.
  Status check_lease(uint32_t epoch_number);

  /// Whether the latest probe gives `epoch_number` a lease now.
  bool has_lease(uint32_t epoch_number) const {
    return is_lease_valid(get_latest_probe(), epoch_number, Clock::now());
  }

  /// Whether the latest probe found an epoch after `epoch_number`.
  bool is_fenced(uint32_t epoch_number) const {
    return get_latest_probe().highest_epoch_number > epoch_number;
  }

 private:
  struct ProbeOutcome {
    FenceProbe probe;
    bool has_slow_node = false;
  };

  FenceProbe get_latest_probe() const;
  /// Asks `representatives_` again, and waits only for the first 4.
  bool confirm_epoch(uint32_t epoch_number) const;
  ProbeOutcome probe_fences();

  const NodeRegistry& registry_;
  RpcClient& rpc_client_;
  const CoordinatorProbe probe_coordinators_;
  mutable Mutex mutex_;
  FenceProbe latest_probe_ FIDELIS_GUARDED_BY(mutex_);
  /// One node of each machine that answered that probe.
  std::vector<proto::NodeRecord> representatives_ FIDELIS_GUARDED_BY(mutex_);
  SharedRequest<ProbeOutcome> renewal_{[this] { return probe_fences(); }};
  PeriodicTask renewal_task_;
};

}  // namespace fidelis
