#pragma once

#include "cluster/failure_monitor.h"

// The times after which a server takes a peer for slow or down, or replaces a leader.

namespace fidelis {

/// A storage node, by its heartbeats. `node_timeout` is over 3 of their intervals.
constexpr FailureThresholds make_node_thresholds(Duration node_timeout) {
  return {.slow_inactivity = node_timeout / 3, .down_inactivity = node_timeout};
}
/// Of the read that a coordinator sends to a slow node.
inline constexpr Duration kNodeProbeTimeout = 400ms;
/// Of the calls by which coordinators count the machines that they reach.
inline constexpr Duration kReachabilityProbeTimeout = 3s;
/// A voter, by the relayed heartbeats that it accepts.
inline constexpr FailureThresholds kRelayThresholds{.down_inactivity = 3s};

inline constexpr Duration kSupervisorProbeTimeout = 1s;
/// Supervisors exchange reports every second, or every two while a peer is unresponsive.
inline constexpr Duration kReportLifetime = 3s;
/// A link that has carried probes in only one direction for this long counts as failed.
inline constexpr Duration kOneWayDuration = 5s;
inline constexpr FailureThresholds kSupervisorThresholds{.down_inactivity = kReportLifetime,
                                                         .down_failure_duration = kOneWayDuration};
/// A coordinator's port, by TCP connections. The first failure may be that of an ended process.
inline constexpr FailureThresholds kCoordinatorPortThresholds{.down_failure_count = 2};

inline constexpr Duration kLeaderProbeTimeout = 2500ms;
/// The maintenance leader is down after 3 refused probes, or 2 unanswered ones. A successor has to
/// connect to every node and assess every stripe, so replacing a slow leader adds to an overload.
inline constexpr FailureThresholds kMaintenanceLeaderThresholds{
    .down_failure_count = 3, .down_failure_duration = kLeaderProbeTimeout};
/// The maintenance leader refuses probes after this long without etcd's quorum.
inline constexpr FailureThresholds kQuorumThresholds{.down_inactivity = 5s};

/// Exceeds the time in which the supervisors' reports show an election's result.
inline constexpr Duration kEtcdTransferDelay = 5s;
/// The leader's count may be 5 s old, and the nodes of a starting cluster appear one by one.
inline constexpr Duration kMaintenanceTransferDelay = 8s;

}  // namespace fidelis
