#include "etcd/commit_monitor.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "etcd/etcd_config.h"

namespace fidelis {
namespace {

class CommitMonitorTest : public testing::Test {
 public:
  /// Adds a sample per second, each with `fsync_count` fsyncs of 0.25 s and `commit_count` commits.
  void add_samples(int sample_count, int fsync_count, int commit_count, int follower_count = 6) {
    for (int index = 0; index < sample_count; ++index) {
      time += 1s;
      status.commit_index += commit_count;
      metrics.fsync_count += fsync_count;
      metrics.fsync_seconds += 0.25 * fsync_count;
      for (int member_id = 2; member_id < 2 + follower_count; ++member_id) {
        metrics.received_bytes[member_id] += 100;
      }
      monitor.add_sample(status, metrics, time);
    }
  }

  bool is_blocked(Duration election_timeout = 500ms) const {
    proto::Membership membership;
    for (int member_id = 1; member_id <= kVoterCount; ++member_id) {
      membership.add_members()->set_member_id(member_id);
    }
    return monitor.is_replication_blocked(membership, election_timeout);
  }

  CommitMonitor monitor;
  MemberStatus status{.member_id = 1, .leader_id = 1};
  MemberMetrics metrics;
  TimePoint time;
};

TEST_F(CommitMonitorTest, CommitOrNewTermEndsStall) {
  add_samples(7, 1, 0);
  EXPECT_TRUE(is_blocked());
  EXPECT_FALSE(is_blocked(5s));
  add_samples(1, 1, 1);
  add_samples(5, 1, 0);
  EXPECT_FALSE(is_blocked());
  ++status.term;
  add_samples(5, 1, 0);
  EXPECT_FALSE(is_blocked());
}

TEST_F(CommitMonitorTest, IdleClusterAndStalledDiskAreNotBlocked) {
  add_samples(60, 0, 0);
  EXPECT_FALSE(monitor.has_uncommitted_entries());
  add_samples(1, 1, 0);
  add_samples(60, 0, 0);
  EXPECT_TRUE(monitor.has_uncommitted_entries());
  EXPECT_FALSE(is_blocked());
}

TEST_F(CommitMonitorTest, LeaderThatTheQuorumNeedsIsNotBlocked) {
  add_samples(2, 1, 1);
  add_samples(60, 1, 0, 3);
  EXPECT_FALSE(is_blocked());
  add_samples(4, 1, 0, 4);
  EXPECT_TRUE(is_blocked());
  add_samples(1, 1, 0, 3);
  EXPECT_FALSE(is_blocked());
}

TEST_F(CommitMonitorTest, FollowersThatReturnFromFsyncsDoNotBlock) {
  add_samples(2, 1, 1);
  add_samples(20, 1, 0, 0);
  add_samples(2, 1, 0);
  EXPECT_FALSE(is_blocked());
}

// H100: one interval had a commit, and then an entry that reached no follower.
TEST_F(CommitMonitorTest, BarrierFollowsWritesAndElectionsButNotAnotherBarrier) {
  add_samples(1, 0, 0);
  EXPECT_TRUE(monitor.needs_barrier());
  add_samples(1, 1, 1);
  EXPECT_FALSE(monitor.needs_barrier());
  add_samples(1, 2, 1);
  EXPECT_TRUE(monitor.needs_barrier());
  monitor.record_barrier(true);
  EXPECT_FALSE(monitor.is_sample_due(time + 400ms));
  monitor.record_barrier(false);
  EXPECT_TRUE(monitor.is_sample_due(time + 400ms));
}

TEST_F(CommitMonitorTest, FollowerOnlyMeasuresFsyncs) {
  status.leader_id = 2;
  add_samples(60, 2, 0);
  EXPECT_FALSE(monitor.needs_barrier());
  add_samples(5, 0, 0);
  EXPECT_FALSE(monitor.has_uncommitted_entries());
  EXPECT_THAT(monitor.get_fsync_seconds(), testing::ElementsAre(0.25F, 0.25F, 0.25F));
}

}  // namespace
}  // namespace fidelis
