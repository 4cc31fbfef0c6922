#pragma once

#include <map>
#include <set>

#include "base/mutex.h"
#include "etcd/etcd_admin.h"
#include "etcd/membership_policy.h"
#include "etcd/peer_directory.h"
#include "etcd/start_monitor.h"

namespace fidelis {

/// Beside etcd's leader, publishes the member list and replaces dead or drained voters.
class VoterReplacer {
 public:
  VoterReplacer(const EtcdConfig& config, PeerDirectory& directory)
      : config_(config), directory_(directory) {}

  /// Takes at most one step, and returns whether more are due. Call on one thread, after a probe.
  Result<bool> reconcile_members(EtcdAdmin& admin);

  // The remaining methods are thread-safe.
  void set_drained_machines(std::set<std::string> machines);
  /// As EtcdSupervisor::check_voters(), without an effect on the timeout.
  Status check_voters();
  int count_healthy_voters() const;

 private:
  struct Assessment {
    std::vector<MemberHealth> members;
    std::vector<proto::Candidate> standbys;
    /// Without `standbys`: a healthy voter that has a standby which this machine does not hear.
    std::optional<proto::EtcdMember> voter_with_standby;
  };

  bool is_recent(TimePoint time) const;
  bool is_peer_reachable(const PeerState& peer) const;
  /// Whether a reachable member has yet to restart for its roots.
  bool has_outdated_roots() const;
  Assessment assess_candidates() const;
  static Status check_assessment(const Assessment& assessment);
  void publish_exclusions();
  Status adopt_unsupervised_leadership(EtcdAdmin& admin);
  bool is_takeover_needed() const;
  Status take_leadership(EtcdAdmin& admin) const;
  Status resign_unreachable_leadership(EtcdAdmin& admin, const Assessment& assessment);
  Status resign_without_standby(EtcdAdmin& admin, const Assessment& assessment);
  Status resign_for_joining_member(EtcdAdmin& admin, const Assessment& assessment);
  Status resign_with_slow_disk(EtcdAdmin& admin, const Assessment& assessment);
  /// Moves the leadership to the first healthy follower, if any, and then fails with `reason`.
  Status resign_leadership(EtcdAdmin& admin, const Assessment& assessment,
                           std::string_view reason) const;
  Status publish_members(EtcdAdmin& admin);
  Result<proto::Membership> read_membership(EtcdAdmin& admin) const;
  Status apply_change(EtcdAdmin& admin, const MembershipChange& change) const;

  const EtcdConfig& config_;
  PeerDirectory& directory_;
  /// When this supervisor last had no reason to take the leadership.
  TimePoint supervised_time_ = directory_.get_time();
  /// Whether the local member has led since the last check for an unsupervised leader.
  bool was_leader_ = false;
  ConditionTimer takeover_timer_;
  ConditionTimer handover_timer_;
  ConditionTimer join_timer_;
  /// etcd drops proposals during a transfer, so a failed one is not repeated at once.
  TimePoint next_slow_disk_transfer_time_ = directory_.get_time();
  mutable Mutex mutex_;
  std::set<std::string> drained_machines_ FIDELIS_GUARDED_BY(mutex_);
  /// Since when check_voters() has found a member unreachable, by supervisor address. A replaced
  /// member stays listed, so that it does not return during the same `wait`.
  std::map<std::string, TimePoint> unreachable_start_times_ FIDELIS_GUARDED_BY(mutex_);
  TimePoint check_time_ FIDELIS_GUARDED_BY(mutex_);
  /// No member counts as unhealthy from before this: an outage of the quorum is not its fault.
  TimePoint observation_start_ FIDELIS_GUARDED_BY(mutex_) = directory_.get_time();
};

}  // namespace fidelis
