#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "base/mutex.h"
#include "base/running_clock.h"
#include "etcd/etcd_config.h"
#include "etcd/voter_set.h"
#include "proto/membership.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace fidelis {

/// The times are those of PeerDirectory::get_time().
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
  /// Since when it has answered no probe as a member.
  std::optional<TimePoint> inactivity_start_time;
  /// How often it was removed as a learner.
  unsigned failed_learner_count = 0;
};

/// Exchanges reports with the other supervisors, and keeps the newest membership among them in
/// memory and on disk. Thread-safe.
class PeerDirectory {
 public:
  /// A link that has carried probes in only one direction for this long counts as failed.
  static constexpr Duration kOneWayDuration = 5s;

  /// `config` must outlive the directory.
  static Result<std::unique_ptr<PeerDirectory>> start_directory(const EtcdConfig& config);
  ~PeerDirectory();

  /// Sends the own report to the members, or to every known candidate, and returns the answers
  /// that arrive within a second. Saves a changed membership. Peers are answered from the first
  /// call on.
  std::vector<proto::SupervisorReport> probe_peers(bool includes_standbys);
  /// On a member, sends the own report to the initial voters that have left, and ignores their
  /// answers. With erased disks they would form a second cluster, since they are refused if they
  /// are revoked, and their configuration may name no present member. Does not block.
  void notify_former_voters();
  /// Of the supervisors that probe_peers() calls.
  std::set<std::string> list_addresses(bool includes_standbys) const;

  proto::SupervisorReport get_own_report() const;
  proto::Membership get_membership() const { return get_own_report().membership(); }
  VoterSet get_voter_set() const;
  /// Whether the membership is still the initial one, although a saved one that could not be
  /// verified names other members. Those are probed too.
  bool awaits_membership() const;
  /// Whether a majority of the voters has reported the current membership.
  bool is_membership_adopted() const;
  /// `update` runs under a lock, and must not change the membership.
  void update_own_report(const std::function<void(proto::SupervisorReport&)>& update);
  /// Does nothing unless `membership` is newer than the current one.
  void offer_membership(const proto::Membership& membership);

  /// Every supervisor that has been heard from, this one included, by supervisor address.
  std::map<std::string, PeerState> list_peers() const;
  /// Whether `peer` has stopped answering, whether or not its own probes arrive.
  bool is_inactive(const PeerState& peer) const;
  /// A candidate that has sent no probe is judged by its machine's name.
  bool is_revoked(const proto::Candidate& candidate) const;
  bool has_revoked_member() const;
  /// Excludes stalls of this process, during which it cannot hear from a peer.
  TimePoint get_time() const { return clock_.get_time(); }

 private:
  explicit PeerDirectory(const EtcdConfig& config);
  void answer_probe(const proto::SupervisorReport& report, ServerCall& call);
  void record_report(const proto::SupervisorReport& report, bool is_request = false);
  void record_inactivity(const std::string& address);
  void save_membership();

  const EtcdConfig& config_;
  /// Constant after the constructor.
  std::set<std::string> unconfirmed_addresses_;
  RunningClock clock_;
  mutable Mutex mutex_;
  proto::SupervisorReport own_report_ FIDELIS_GUARDED_BY(mutex_);
  /// Zero for the initial membership.
  uint64_t membership_hash_ FIDELIS_GUARDED_BY(mutex_) = 0;
  std::map<std::string, PeerState> peers_ FIDELIS_GUARDED_BY(mutex_);
  std::once_flag serving_flag_;
  /// As of the last probe_peers().
  std::atomic<bool> can_refuse_revoked_hosts_ = false;
  Mutex file_mutex_;
  std::string saved_membership_ FIDELIS_GUARDED_BY(file_mutex_);
  std::unique_ptr<RpcClient> client_;
  std::unique_ptr<RpcClient> notification_client_;
  std::unique_ptr<RpcServer> server_;
};

}  // namespace fidelis
