#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/mutex.h"
#include "base/periodic_task.h"
#include "base/shared_request.h"
#include "catalog/epoch_policy.h"
#include "catalog/node_registry.h"
#include "catalog/record_set.h"
#include "rpc/rpc_client.h"

namespace fidelis {

/// Stops the readers of an epoch that a recovery has replaced. Its voters may still form a quorum,
/// so only the nodes can tell; the record set is asked for its fences every second. Thread-safe.
class EpochLease {
 public:
  /// EtcdSupervisor::probe_epoch_number().
  using CoordinatorProbe = std::function<std::optional<uint32_t>()>;

  EpochLease(const NodeRegistry& registry, RpcClient& rpc_client,
             CoordinatorProbe probe_coordinators);

  /// Succeeds if no epoch after `epoch_number` had acknowledged a change before the call. Waits for
  /// new answers of 4 members. Errors: kUnavailable; kBusy when a node is only slow.
  Status check_lease(uint32_t epoch_number);

  /// Whether the latest probe gives `epoch_number` a lease now.
  bool has_lease(uint32_t epoch_number) const {
    return is_lease_valid(get_latest_probe(), epoch_number, Clock::now());
  }

  /// Whether the latest probe found an epoch after `epoch_number`.
  bool is_fenced(uint32_t epoch_number) const {
    return get_latest_probe().highest_epoch_number > epoch_number;
  }

  /// The latest one that a node has reported. Never null.
  std::shared_ptr<const RecordSet> get_record_set() const;
  /// Has no effect unless `set` is later.
  void adopt_record_set(const RecordSet& set);

 private:
  struct ProbeOutcome {
    FenceProbe probe;
    bool has_slow_node = false;
    /// The nodes that count for `probe`.
    MachineList witnesses;
  };

  FenceProbe get_latest_probe() const;
  /// Asks `representatives_` again, and waits only for the first 4.
  bool confirm_epoch(uint32_t epoch_number) const;
  ProbeOutcome probe_fences();
  /// Probes the members of `set`, and replaces it by any later one that they report.
  ProbeOutcome probe_members(RecordSet& set);

  const NodeRegistry& registry_;
  RpcClient& rpc_client_;
  const CoordinatorProbe probe_coordinators_;
  mutable Mutex mutex_;
  FenceProbe latest_probe_ FIDELIS_GUARDED_BY(mutex_);
  std::shared_ptr<const RecordSet> record_set_ FIDELIS_GUARDED_BY(mutex_) =
      std::make_shared<RecordSet>();
  /// One node of each member that answered that probe.
  std::vector<proto::NodeRecord> representatives_ FIDELIS_GUARDED_BY(mutex_);
  SharedRequest<ProbeOutcome> renewal_{[this] { return probe_fences(); }};
  PeriodicTask renewal_task_;
};

}  // namespace fidelis
