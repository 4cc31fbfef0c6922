#pragma once

#include <atomic>
#include <functional>
#include <optional>

#include "base/periodic_task.h"
#include "base/running_clock.h"
#include "catalog/coordinator_context.h"
#include "maintenance/maintenance_keys.h"
#include "maintenance/node_reachability.h"

namespace fidelis {

/// Elects the maintenance leader by compare-and-swap on one key. Followers probe the leader and
/// replace it when it does not answer or is cut off from the nodes, so an idle cluster writes
/// nothing to etcd. Timing decides only when a leader is replaced; LeaderTerm's fence keeps a
/// replaced one from writing.
class LeaderElection {
 public:
  /// Runs on the election's thread: with a term when this process is elected, and with nothing
  /// when it learns that the term has ended.
  using TermListener = std::function<void(std::optional<LeaderTerm>)>;

  LeaderElection(const CoordinatorContext& context, TermListener listener);

  /// Whether this process leads and has recently reached etcd's quorum. Does not block, so an
  /// overloaded leader still answers its probes. Thread-safe.
  bool is_leader_healthy() const;
  /// Zero unless this process leads. Thread-safe.
  UnreachableMachines get_unreachable_machines() const { return unreachable_machines_; }
  /// The term of the leader that has failed the latest probe, or else zero. Thread-safe.
  int64_t get_failed_term_revision() const { return leader_monitor_.get_failed_term_revision(); }

 private:
  void run_election();
  bool has_leader_failed(const proto::MaintenanceLeader& leader, int64_t leader_revision);
  /// Whether the leader fails the probes of a majority of the voters.
  bool is_failure_confirmed(int64_t leader_revision) const;
  /// Runs on a thread of its own, because its calls may take seconds.
  void compare_reachability();
  void set_term(int64_t revision);

  const CoordinatorContext& context_;
  const TermListener listener_;
  const uint64_t incarnation_id_;
  /// Zero while this process is not the leader.
  std::atomic<int64_t> term_revision_ = 0;
  /// A pause of the whole machine must not end the term of a leader that answers again.
  RunningClock clock_;
  /// Of etcd's quorum, by this process's term.
  FailureMonitor<int64_t> quorum_monitor_;
  LeaderMonitor leader_monitor_{clock_};
  std::atomic<UnreachableMachines> unreachable_machines_;
  PeriodicTask reachability_task_;
  PeriodicTask task_;
};

}  // namespace fidelis
