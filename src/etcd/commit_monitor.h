#pragma once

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
  /// Whether the leader has written to its log since its commit index last advanced.
  bool has_uncommitted_entries() const { return stalled_sample_count_ != 0; }
  /// Whether the leader keeps writing entries of which none commits, while the voters that answer
  /// its heartbeats are a majority without it. A stall of all disks or processes completes no
  /// fsync, and a slow cluster advances its commit index, so neither counts.
  bool is_replication_blocked(const proto::Membership& membership, Duration election_timeout) const;

 private:
  struct Sample {
    MemberStatus status;
    MemberMetrics metrics;
    TimePoint time;
  };

  std::optional<Sample> sample_;
  std::vector<float> fsync_seconds_;
  /// The members whose messages arrived between the last two samples.
  std::vector<uint64_t> active_member_ids_;
  /// The samples with an fsync since the commit index last advanced, and the time of the first.
  int stalled_sample_count_ = 0;
  TimePoint stall_start_time_;
};

}  // namespace fidelis
