#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "etcd/etcd_admin.h"
#include "etcd/etcd_process.h"
#include "etcd/etcd_wal.h"
#include "etcd/membership_policy.h"
#include "etcd/peer_directory.h"

namespace fidelis {

/// Starts and stops this machine's etcd member. Create, use and destroy it on one thread.
class LocalMember {
 public:
  LocalMember(const EtcdConfig& config, PeerDirectory& directory, EtcdAdmin& admin,
              std::function<void(bool is_running)> report_state);
  ~LocalMember();

  /// Publishes the member's state in the own report. Stops a member that has left the membership.
  void refresh_report();

  /// Starts a stopped member if that is safe. `peer_reports` answer the latest probe. Returns
  /// false when too few members have a log for a quorum to form.
  bool try_start(const std::vector<proto::SupervisorReport>& peer_reports);

  /// On the first call at which the peers are a quorum, stops the member, which then rejoins empty.
  void replace_corrupt_data(const std::vector<proto::SupervisorReport>& peer_reports);

 private:
  enum class DataState : uint8_t { kTrusted, kCorrupt, kReplaced };

  bool has_log_entries(const proto::EtcdMember& member) const;
  Status rejoin_cluster(const proto::SupervisorReport& leader,
                        const std::vector<proto::SupervisorReport>& reports);
  Result<Barrier> fence_former_state(const proto::SupervisorReport& leader,
                                     const std::vector<proto::SupervisorReport>& reports);
  Status start_without_quorum(const std::vector<proto::SupervisorReport>& reports,
                              bool is_new_cluster);
  Status start_process(const std::vector<proto::Candidate>& initial_members);
  void stop_process();
  void delete_data(std::string_view reason);

  const EtcdConfig& config_;
  PeerDirectory& directory_;
  EtcdAdmin& admin_;
  const std::function<void(bool)> report_state_;

  uint64_t epoch_ = 0;
  WalSummary wal_;
  DataState data_state_ = DataState::kTrusted;
  std::unique_ptr<EtcdProcess> process_;
  /// Of the latest start or stop.
  TimePoint change_time_ = Clock::now();
  /// The term of the first barrier since the member stopped.
  std::optional<uint64_t> barrier_term_;
  size_t transfer_count_ = 0;
  /// Starts since the member last saw a leader for a whole second.
  int failed_start_count_ = 0;
  std::optional<TimePoint> leader_time_;
};

}  // namespace fidelis
