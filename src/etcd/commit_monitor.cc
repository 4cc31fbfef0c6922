#include "etcd/commit_monitor.h"

#include <algorithm>

#include "etcd/membership_policy.h"

namespace fidelis {
namespace {

constexpr Duration kSampleInterval = 900ms;
constexpr Duration kStalledSampleInterval = 300ms;
constexpr int kMinStalledSampleCount = 6;
/// A follower answers no heartbeat during an fsync, so one that is merely slow has fewer.
constexpr int kMinActiveSampleCount = 4;
/// Raft deposes a leader whose followers have stalled after at most 2 election timeouts.
constexpr int kMinStalledElectionTimeoutCount = 4;

}  // namespace

bool CommitMonitor::is_sample_due(TimePoint now) const {
  return !sample_ || now - sample_->time >=
                         (has_uncommitted_entries() ? kStalledSampleInterval : kSampleInterval);
}

void CommitMonitor::add_sample(const MemberStatus& status, MemberMetrics metrics, TimePoint now) {
  const bool is_leader = status.leader_id == status.member_id;
  if (!sample_ || sample_->status.term != status.term) {
    *this = {};
    has_unverified_entries_ = is_leader;
    sample_ = {status, std::move(metrics), now};
    return;
  }
  const double fsync_count = metrics.fsync_count - sample_->metrics.fsync_count;
  if (fsync_count > 0) {
    if (std::ssize(fsync_seconds_) == kFsyncSampleCount)
      fsync_seconds_.erase(fsync_seconds_.begin());
    fsync_seconds_.push_back(
        static_cast<float>((metrics.fsync_seconds - sample_->metrics.fsync_seconds) / fsync_count));
  }
  const uint64_t commit_count = status.commit_index - sample_->status.commit_index;
  // One fsync with one commit is usually the previous barrier, which must not cause another.
  has_unverified_entries_ = is_leader && fsync_count > 0 && (fsync_count > 1 || commit_count != 1);
  is_barrier_pending_ = false;
  if (!is_leader || commit_count != 0) {
    stalled_sample_count_ = 0;
    activities_.clear();
  } else if (fsync_count > 0) {
    if (stalled_sample_count_ == 0) stall_start_time_ = now;
    ++stalled_sample_count_;
    for (const auto& [member_id, byte_count] : metrics.received_bytes) {
      if (byte_count <= sample_->metrics.received_bytes[member_id]) continue;
      activities_[member_id] = {activities_[member_id].sample_count + 1, now};
    }
  }
  sample_ = {status, std::move(metrics), now};
}

bool CommitMonitor::is_replication_blocked(const proto::Membership& membership,
                                           Duration election_timeout) const {
  if (!sample_ || stalled_sample_count_ < kMinStalledSampleCount ||
      sample_->time - stall_start_time_ < kMinStalledElectionTimeoutCount * election_timeout) {
    return false;
  }
  const auto is_active = [&](uint64_t member_id) {
    const auto activity = activities_.find(member_id);
    return activity != activities_.end() && activity->second.last_time == sample_->time &&
           activity->second.sample_count >= kMinActiveSampleCount;
  };
  const auto follower_count = std::ranges::count_if(membership.members(), [&](const auto& member) {
    return !member.is_learner() && member.member_id() != 0 && is_active(member.member_id());
  });
  return follower_count >
         std::ranges::count(membership.members(), false, &proto::EtcdMember::is_learner) / 2;
}

}  // namespace fidelis
