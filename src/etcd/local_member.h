#pragma once

#include <memory>
#include <optional>

#include "etcd/commit_monitor.h"
#include "etcd/etcd_admin.h"
#include "etcd/etcd_process.h"
#include "etcd/etcd_supervisor.h"
#include "etcd/etcd_wal.h"
#include "etcd/membership_policy.h"
#include "etcd/peer_directory.h"
#include "etcd/start_monitor.h"

namespace fidelis {

/// Starts and stops this machine's etcd member. Create, use and destroy it on one thread.
class LocalMember {
 public:
  LocalMember(const EtcdConfig& config, PeerDirectory& directory, EtcdAdmin& admin,
              MemberStateListener report_state);
  ~LocalMember();

  /// Publishes the member's state in the own report. Stops a member that has left the membership.
  void refresh_report();
  /// Whether the member answered the latest refresh_report() that it has no leader.
  bool is_leaderless() const { return is_leaderless_; }
  bool has_uncommitted_entries() const { return commit_monitor_.has_uncommitted_entries(); }

  /// Starts a stopped member if that is safe. `peer_reports` answer the latest probe. Returns
  /// false when the members with a log may be too few to form a quorum.
  bool try_start(const std::vector<proto::SupervisorReport>& peer_reports);

  /// Stops the running member. A damaged one starts again only beside a quorum, and without its
  /// data. An unresponsive one keeps its data.
  void handle_fault(MemberFault fault);

 private:
  bool has_log_entries(const proto::EtcdMember& member) const;
  /// Has data that may be intact, until a new copy from the leader has been verified.
  std::filesystem::path get_former_directory() const;
  void read_logs();
  void sample_commits(const MemberStatus& status);
  /// Whether others follow this member, while its client port gives no status. Every transfer of
  /// the leadership needs that port, so no member can join until the process stops.
  bool is_unresponsive_leader(const std::vector<proto::SupervisorReport>& reports) const;
  /// Members restart for a revocation one at a time, after the removal of any revoked member.
  /// If the quorum needs all of them, they restart together.
  bool is_restart_due(const std::vector<proto::SupervisorReport>& reports);
  /// The copy was interrupted, so a start without a quorum takes the former data.
  bool needs_former_data() const;
  const WalSummary& get_reported_wal() const { return needs_former_data() ? former_wal_ : wal_; }
  Status rejoin_cluster(const proto::SupervisorReport& leader,
                        const std::vector<proto::SupervisorReport>& reports);
  Result<Barrier> fence_former_state(const proto::SupervisorReport& leader,
                                     const proto::EtcdMember& successor);
  Status start_without_quorum(const std::vector<proto::SupervisorReport>& reports,
                              bool is_new_cluster);
  Status start_process(const std::vector<proto::Candidate>& initial_members);
  void stop_process();
  /// Replaces the data in `target_directory`.
  Status move_data(const std::filesystem::path& source_directory,
                   const std::filesystem::path& target_directory);
  /// Makes the next start copy the leader's data, and moves the present data aside until then.
  Status prepare_new_copy(std::string_view reason);
  void delete_former_data();
  /// Whether this epoch's recovery has finished. Until then, an earlier epoch may have the only
  /// copy of an event. Asks a member at most every 2 s, and returns false in between.
  bool has_recovered_catalog();
  /// Their databases hold the manifests of batches that are withdrawn later.
  void delete_earlier_epochs();
  void delete_data(std::string_view reason);

  const EtcdConfig& config_;
  PeerDirectory& directory_;
  EtcdAdmin& admin_;
  const MemberStateListener report_state_;

  StartMonitor start_monitor_{config_, directory_};
  CommitMonitor commit_monitor_;
  /// Runs while all members answer and none has seen an election.
  ConditionTimer bootstrap_timer_;
  ConditionTimer unresponsive_leader_timer_;
  ConditionTimer restart_timer_;
  ConditionTimer restart_turn_timer_;
  uint64_t epoch_ = 0;
  /// No earlier epoch has data on this machine.
  uint64_t oldest_stored_epoch_ = 0;
  TimePoint recovery_check_time_;
  WalSummary wal_;
  WalSummary former_wal_;
  /// The membership's version at the latest refresh_report().
  uint64_t reported_version_ = 0;
  bool is_database_damaged_ = false;
  bool is_leaderless_ = false;
  std::unique_ptr<EtcdProcess> process_;
  /// Of the latest start.
  RootConstraints root_constraints_;
  /// Of the latest start or stop.
  TimePoint change_time_ = Clock::now();
  /// The term of the first barrier since the member stopped.
  std::optional<uint64_t> barrier_term_;
  /// `barrier_term_` once a transfer of the leadership has been attempted, and 0 before.
  uint64_t blocking_term_ = 0;
  int64_t rejoin_count_ = 0;
  /// Exits of etcd by itself since its data was last deleted or moved aside.
  int exit_count_ = 0;
  /// Stops for MemberFault::kUnresponsive, without a verified load between them.
  int unresponsive_stop_count_ = 0;
  /// Starts since the member last saw a leader for a whole second.
  int failed_start_count_ = 0;
  std::optional<TimePoint> leader_time_;
};

}  // namespace fidelis
