#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/clock.h"
#include "etcd/peer_directory.h"

namespace fidelis {

/// Finds out whether this machine blocks a start without a quorum, in which the other voters wait
/// for exactly the selected members. Use it on the supervisor's thread.
class StartMonitor {
 public:
  StartMonitor(const EtcdConfig& config, const PeerDirectory& directory)
      : config_(config), directory_(directory) {}

  /// `reports` are those of the members that answered, with the own one last. Returns whether the
  /// running member must be stopped. May block for seconds while that has no leader.
  bool assess_round(const std::vector<proto::SupervisorReport>& reports);

  /// Whether the others are to start as if this member were absent.
  bool is_excluded() const;
  /// Sets `is_unresponsive`, `unreachable_members`, `blocking_member` and `reachable_log_holders`.
  void describe_faults(proto::SupervisorReport& report) const;

 private:
  bool has_only_incoming_probes(const std::vector<proto::SupervisorReport>& reports) const;
  bool misses_reachable_quorum(const std::vector<proto::SupervisorReport>& reports) const;
  std::set<std::string> list_unreachable_members(
      const std::vector<proto::SupervisorReport>& reports) const;
  bool blocks_election(const std::vector<proto::SupervisorReport>& reports) const;
  bool probe_peer_port(const proto::SupervisorReport& report) const;

  const EtcdConfig& config_;
  const PeerDirectory& directory_;
  ConditionTimer partition_timer_;
  ConditionTimer leaderless_timer_;
  ConditionTimer blocking_timer_;
  TimePoint next_probe_time_;
  TimePoint exclusion_end_time_;
  /// Since this member last had a leader.
  int exclusion_count_ = 0;
  bool is_partitioned_ = false;
  bool is_unresponsive_ = false;
  std::set<std::string> unreachable_members_;
  std::string blocking_member_;
  std::vector<std::string> reachable_log_holders_;
};

}  // namespace fidelis
