#pragma once

#include <map>
#include <optional>
#include <vector>

#include "etcd/etcd_admin.h"
#include "proto/membership.pb.h"

namespace fidelis {

/// Derives from consecutive samples of one etcd process how long its fsyncs take, and whether it
/// leads without committing. Raft replaces a leader only if its heartbeats fail.
class CommitMonitor {
 public:
  bool is_sample_due(TimePoint now) const;
  void add_sample(const MemberStatus& status, MemberMetrics metrics, TimePoint now);

  /// SupervisorReport.fsync_seconds.
  const std::vector<float>& get_fsync_seconds() const { return fsync_seconds_; }
  /// Whether the leader's log may end with entries that it cannot commit. etcd does not report the
  /// last index, so a barrier has to show that.
  bool needs_barrier() const { return stalled_sample_count_ != 0 || has_unverified_entries_; }
  void record_barrier(bool is_committed) { is_barrier_pending_ = !is_committed; }
  /// Whether the leader has written to its log since its commit index last advanced. Samples are
  /// then due more often.
  bool has_uncommitted_entries() const { return stalled_sample_count_ != 0 || is_barrier_pending_; }
  /// Whether the leader keeps writing entries of which none commits, while the voters that keep
  /// answering its heartbeats are a majority without it. A stall of all disks or processes
  /// completes no fsync, and a slow cluster advances its commit index, so neither counts.
  bool is_replication_blocked(const proto::Membership& membership, Duration election_timeout) const;

 private:
  struct Sample {
    MemberStatus status;
    MemberMetrics metrics;
    TimePoint time;
  };

  /// The samples of the stall that showed new messages from one member.
  struct Activity {
    int sample_count = 0;
    TimePoint last_time;
  };

  std::optional<Sample> sample_;
  std::vector<float> fsync_seconds_;
  /// By member ID.
  std::map<uint64_t, Activity> activities_;
  bool has_unverified_entries_ = false;
  bool is_barrier_pending_ = false;
  /// The samples with an fsync since the commit index last advanced, and the time of the first.
  int stalled_sample_count_ = 0;
  TimePoint stall_start_time_;
};

}  // namespace fidelis
