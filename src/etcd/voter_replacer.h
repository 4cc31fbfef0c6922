#pragma once

#include <map>
#include <set>

#include "base/mutex.h"
#include "etcd/etcd_admin.h"
#include "etcd/leadership_transfer.h"
#include "etcd/membership_policy.h"
#include "etcd/peer_table.h"

namespace fidelis {

/// Beside etcd's leader, publishes the member list and replaces dead or drained voters.
class VoterReplacer {
 public:
  VoterReplacer(const EtcdConfig& config, PeerTable& peer_table)
      : config_(config), peer_table_(peer_table) {}

  /// Takes at most one step, and returns whether more are due. Call on one thread, after a probe.
  Result<bool> reconcile_members(EtcdAdmin& admin);

  // The remaining methods are thread-safe.
  void set_drained_machines(std::set<std::string> machines);
  /// As EtcdSupervisor::check_voters(), without an effect on the timeout. Call it after a probe.
  Status check_voters();
  int count_healthy_voters() const;
  std::set<std::string> list_unhealthy_voters() const;

 private:
  bool is_recent(TimePoint time) const;
  /// Whether a reachable member has yet to restart for its roots.
  bool has_outdated_roots() const;
  VoterAssessment assess_candidates() const;
  static Status check_assessment(const VoterAssessment& assessment);
  void publish_exclusions();
  Status publish_members(EtcdAdmin& admin);
  Result<proto::Membership> read_membership(EtcdAdmin& admin) const;
  Status apply_change(EtcdAdmin& admin, const MembershipChange& change) const;

  const EtcdConfig& config_;
  PeerTable& peer_table_;
  LeadershipTransfer leadership_{config_, peer_table_};
  mutable Mutex mutex_;
  std::set<std::string> drained_machines_ FIDELIS_GUARDED_BY(mutex_);
  /// Since when check_voters() has found a member unreachable, by supervisor address. A replaced
  /// member stays listed, so that it does not return during the same `wait`.
  std::map<std::string, TimePoint> unreachable_start_times_ FIDELIS_GUARDED_BY(mutex_);
  TimePoint check_time_ FIDELIS_GUARDED_BY(mutex_);
  /// No member counts as unhealthy from before this: an outage of the quorum is not its fault.
  TimePoint observation_start_ FIDELIS_GUARDED_BY(mutex_) = peer_table_.get_time();
};

}  // namespace fidelis
