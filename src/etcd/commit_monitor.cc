#include "etcd/commit_monitor.h"

#include <algorithm>

#include "etcd/membership_policy.h"

namespace fidelis {
namespace {

constexpr Duration kSampleInterval = 900ms;
constexpr int kMinStalledSampleCount = 6;
/// Raft deposes a leader whose followers have stalled after at most 2 election timeouts.
constexpr int kMinStalledElectionTimeoutCount = 4;

}  // namespace

bool CommitMonitor::is_sample_due(TimePoint now) const {
  return !sample_ || now - sample_->time >= kSampleInterval;
}

void CommitMonitor::add_sample(const MemberStatus& status, MemberMetrics metrics, TimePoint now) {
  if (!sample_ || sample_->status.term != status.term) {
    *this = {};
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
  if (status.leader_id != status.member_id || status.commit_index != sample_->status.commit_index) {
    stalled_sample_count_ = 0;
  } else if (fsync_count > 0) {
    if (stalled_sample_count_ == 0) stall_start_time_ = now;
    ++stalled_sample_count_;
  }
  active_member_ids_.clear();
  for (const auto& [member_id, byte_count] : metrics.received_bytes) {
    if (byte_count > sample_->metrics.received_bytes[member_id])
      active_member_ids_.push_back(member_id);
  }
  sample_ = {status, std::move(metrics), now};
}

bool CommitMonitor::is_replication_blocked(const proto::Membership& membership,
                                           Duration election_timeout) const {
  if (!sample_ || stalled_sample_count_ < kMinStalledSampleCount ||
      sample_->time - stall_start_time_ < kMinStalledElectionTimeoutCount * election_timeout) {
    return false;
  }
  const auto follower_count = std::ranges::count_if(membership.members(), [&](const auto& member) {
    return !member.is_learner() && member.member_id() != 0 &&
           std::ranges::count(active_member_ids_, member.member_id()) != 0;
  });
  return follower_count >
         std::ranges::count(membership.members(), false, &proto::EtcdMember::is_learner) / 2;
}

}  // namespace fidelis
