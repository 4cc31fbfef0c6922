#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <optional>

#include "base/mutex.h"
#include "cluster/failure_monitor.h"
#include "etcd/etcd_config.h"
#include "etcd/voter_set.h"
#include "proto/membership.pb.h"

namespace fidelis {

/// The times are those of PeerTable::get_time().
struct PeerState {
  proto::SupervisorReport report;
  TimePoint report_time;
  /// When it last reported a leader.
  TimePoint healthy_time;
  /// When it last reported without being a member.
  TimePoint standby_time;
  /// When its latest probe arrived.
  TimePoint request_time;
  /// The certificate of that probe.
  std::optional<PeerIdentity> identity;
  /// How often it was removed as a learner.
  unsigned failed_learner_count = 0;
  /// As of list_peers(). A member that answers no probe is down, even if its own probes arrive.
  Health health = Health::kDown;

  bool is_reachable() const { return health != Health::kDown; }
};

/// The latest reports of all supervisors, and the newest membership among them. It does no I/O.
/// Thread-safe.
class PeerTable {
 public:
  /// `config` and `clock` must outlive the table.
  PeerTable(const EtcdConfig& config, const MonotonicClock& clock);

  /// For the answer to a probe.
  void record_response(const proto::SupervisorReport& report);
  /// For a probe with the certificate `identity`.
  void record_request(const proto::SupervisorReport& report, const PeerIdentity& identity);
  void record_failed_probe(const std::string& address);

  proto::SupervisorReport get_own_report() const;
  proto::Membership get_membership() const { return get_own_report().membership(); }
  VoterSet get_voter_set() const;
  /// Whether a majority of the voters has reported the current membership.
  bool is_membership_adopted() const;
  /// `update` runs under a lock, and must not change the membership.
  void update_own_report(const std::function<void(proto::SupervisorReport&)>& update);
  /// Does nothing unless `membership` is newer than the current one.
  void offer_membership(const proto::Membership& membership);

  /// Every supervisor that has been heard from, this one included, by supervisor address.
  std::map<std::string, PeerState> list_peers() const;
  std::vector<proto::Candidate> list_reachable_candidates() const;
  /// A candidate that has sent no probe is judged by its machine's name.
  bool is_revoked(const proto::Candidate& candidate) const;
  bool has_revoked_member() const;
  TimePoint get_time() const { return clock_.get_time(); }
  /// Whether neither a file nor a peer has replaced the membership of `initial_voters`.
  bool has_initial_membership() const;

 protected:
  Duration get_own_report_age() const;
  void set_can_refuse_revoked_hosts(bool can_refuse) { can_refuse_revoked_hosts_ = can_refuse; }

 private:
  PeerState& store_report(const proto::SupervisorReport& report, bool is_request)
      FIDELIS_REQUIRES(mutex_);

  const std::string& own_address_;
  const MonotonicClock& clock_;
  FailureMonitor<std::string> monitor_;
  std::atomic<bool> can_refuse_revoked_hosts_ = false;
  mutable Mutex mutex_;
  proto::SupervisorReport own_report_ FIDELIS_GUARDED_BY(mutex_);
  /// Zero for the initial membership.
  uint64_t membership_hash_ FIDELIS_GUARDED_BY(mutex_) = 0;
  std::map<std::string, PeerState> peers_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace fidelis
