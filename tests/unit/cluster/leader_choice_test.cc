#include "cluster/leader_choice.h"

#include <gtest/gtest.h>

#include <vector>

#include "cluster/timeouts.h"

namespace fidelis {
namespace {

TEST(LeaderChoice, LeaderStaysUnlessACandidateHasLessSevereFaults) {
  std::vector<LeaderCandidate> candidates = {{"a", 0, 3}, {"b", 0, 2}, {"c", 0, 1}};
  EXPECT_EQ(choose_leader(candidates, "a")->name, "a");
  candidates[0].set_fault(LeaderFault::kNoStandby);
  EXPECT_EQ(choose_leader(candidates, "a")->name, "c");
  candidates[1].set_fault(LeaderFault::kSlowDisk);
  candidates[1].set_fault(LeaderFault::kDrained);
  candidates[2].set_fault(LeaderFault::kPacketLoss);
  EXPECT_EQ(choose_leader(candidates, "a")->name, "b");
  candidates[1].faults = candidates[0].faults;
  EXPECT_EQ(choose_leader(candidates, "a")->name, "a");
}

TEST(LeaderChoice, DelayRestartsWithEachLeaderAndEachResult) {
  std::vector<LeaderCandidate> candidates = {{"a"}, {"b"}, {"c"}};
  candidates[0].set_fault(LeaderFault::kNoStandby);
  candidates[1].set_fault(LeaderFault::kNoStandby);
  LeaderHysteresis hysteresis;
  const auto update_at = [&](std::string_view leader, int delay_count) {
    return hysteresis.update_candidates(candidates, leader,
                                        TimePoint(delay_count * kEtcdTransferDelay));
  };
  EXPECT_FALSE(update_at("a", 0));
  EXPECT_FALSE(update_at("b", 1));
  EXPECT_EQ(update_at("b", 2), LeaderFault::kNoStandby);
  EXPECT_FALSE(update_at("b", 3));
}

}  // namespace
}  // namespace fidelis
