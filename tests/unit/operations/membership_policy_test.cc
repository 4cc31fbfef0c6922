#include "etcd/membership_policy.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <bit>

#include "etcd/etcd_config.h"

namespace fidelis {
namespace {

using Kind = MembershipChange::Kind;
using Report = proto::SupervisorReport;

constexpr uint64_t kCommittedIndex = 20;
constexpr uint64_t kFormerIndex = 10;

/// `last_index` 0 gives an empty disk.
Report make_report(int member_index, uint64_t last_index) {
  Report report;
  report.mutable_candidate()->set_peer_address(std::to_string(member_index));
  report.mutable_candidate()->set_supervisor_address(std::to_string(member_index));
  for (int index = 0; index < kVoterCount; ++index) report.mutable_membership()->add_members();
  report.set_has_data(last_index != 0);
  report.set_last_term(last_index != 0 ? 2 : 0);
  report.set_last_index(last_index);
  return report;
}

std::vector<Report> make_reports(const std::vector<uint64_t>& last_indexes) {
  std::vector<Report> reports;
  reports.reserve(last_indexes.size());
  for (const uint64_t last_index : last_indexes) {
    reports.push_back(make_report(static_cast<int>(reports.size()), last_index));
  }
  return reports;
}

/// Lets each stopped member decide in turn, twice, and returns the last indexes of those that run.
std::vector<uint64_t> run_cold_start(std::vector<Report> reports) {
  std::vector<uint64_t> last_indexes;
  for (size_t turn = 0; turn < 2 * reports.size(); ++turn) {
    Report& report = reports[turn % reports.size()];
    if (!report.is_running() && decide_start(report, reports, true) == StartDecision::kColdStart) {
      report.set_is_running(true);
    }
  }
  for (const Report& report : reports) {
    if (report.is_running()) last_indexes.push_back(report.last_index());
  }
  return last_indexes;
}

TEST(ColdStart, MemberWithMostFailedLinksAndThenTheShortestLogYields) {
  std::vector<Report> reports = make_reports({23, 22, 21, 20, 10, 10, 10});
  for (int index = 0; index < kQuorumCount; ++index) reports[index].set_is_running(true);
  reports[2].add_unreachable_members("6");
  EXPECT_EQ(select_blocking_member(reports), "");
  reports[0].add_unreachable_members("1");
  EXPECT_EQ(select_blocking_member(reports), "1");
  reports[0].add_unreachable_members("4");
  EXPECT_EQ(select_blocking_member(reports), "0");
}

TEST(ColdStart, EveryQuorumHoldsTheCommitAfterAnyThreeFaults) {
  enum State : uint8_t { kStopped, kAbsent, kOldDisk, kEmptyDisk };
  int case_count = 0;
  for (unsigned holder_mask = 0; holder_mask < 1U << kVoterCount; ++holder_mask) {
    if (std::popcount(holder_mask) != kQuorumCount) continue;
    for (unsigned states = 0; states < 1U << (2 * kVoterCount); ++states) {
      if (std::popcount((states | states >> 1) & 0x1555U) > 3) continue;
      std::vector<Report> reports;
      for (int index = 0; index < kVoterCount; ++index) {
        const unsigned state = states >> (2 * index) & 3;
        const bool holds_commit = (holder_mask >> index & 1) != 0 && state == kStopped;
        const uint64_t last_index = holds_commit ? kCommittedIndex : kFormerIndex;
        if (state != kAbsent)
          reports.push_back(make_report(index, state == kEmptyDisk ? 0 : last_index));
      }
      const auto running = run_cold_start(reports);
      ASSERT_EQ(running.size(), kQuorumCount) << holder_mask << ' ' << states;
      ASSERT_THAT(running, testing::Contains(kCommittedIndex)) << holder_mask << ' ' << states;
      ++case_count;
    }
  }
  EXPECT_EQ(case_count, 35 * 1156);
}

TEST(ColdStart, OnlyTheLongestLogJoinsThreeRunningMembers) {
  auto reports = make_reports({10, 10, 10, 5, 15, 20, 0});
  for (int index = 0; index < 3; ++index) reports[index].set_is_running(true);
  EXPECT_THAT(run_cold_start(reports), testing::ElementsAre(10, 10, 10, 20));
}

TEST(ColdStart, HigherTermOutranksLongerLog) {
  auto reports = make_reports({30, 30, 30, 30, 10});
  reports[4].set_last_term(3);
  EXPECT_THAT(run_cold_start(reports), testing::ElementsAre(30, 30, 30, 10));
}

TEST(ColdStart, MemberThatCannotRunYieldsToTheNext) {
  auto reports = make_reports({30, 20, 20, 20, 10});
  reports[0].set_has_data(false);
  EXPECT_THAT(run_cold_start(reports), testing::ElementsAre(20, 20, 20, 10));
}

TEST(ColdStart, EmptyDiskDoesNotCompleteAQuorum) {
  const auto reports = make_reports({10, 10, 10, 0});
  EXPECT_EQ(decide_start(reports[0], reports, true), StartDecision::kTooFewLogs);
}

/// Each report is of a member. With `has_learner` the first one is a learner.
std::vector<Report> make_member_reports(const std::vector<uint64_t>& last_indexes,
                                        bool has_learner = false) {
  std::vector<Report> reports = make_reports(last_indexes);
  proto::Membership membership;
  for (const Report& report : reports) {
    *membership.add_members()->mutable_candidate() = report.candidate();
  }
  membership.mutable_members(0)->set_is_learner(has_learner);
  for (Report& report : reports) *report.mutable_membership() = membership;
  return reports;
}

TEST(ColdStart, QuorumFollowsTheVoterCount) {
  using testing::ElementsAre;
  EXPECT_THAT(run_cold_start(make_member_reports({10, 0, 20, 0, 10})), ElementsAre(10, 20, 10));
  EXPECT_THAT(run_cold_start(make_member_reports({10, 0, 20, 0, 10, 0})), ElementsAre());
  EXPECT_THAT(run_cold_start(make_member_reports({30, 5, 10, 20, 30}, true)),
              ElementsAre(30, 10, 20, 30));
}

TEST(ColdStart, FourLogsOfEightMembersAreNoCertainQuorum) {
  for (const bool has_learner : {false, true}) {
    auto reports = make_member_reports({10, 10, 10, 10, 0, 0, 0, 0}, has_learner);
    EXPECT_FALSE(has_certain_quorum(reports[0].membership(), reports));
    reports[4].set_has_data(true);
    EXPECT_TRUE(has_certain_quorum(reports[0].membership(), reports));
  }
}

TEST(ColdStart, AbsentMembersGetAGracePeriod) {
  const auto reports = make_reports({20, 10, 10, 10, 10, 10});
  EXPECT_EQ(decide_start(reports[0], reports, false), StartDecision::kWait);
  EXPECT_EQ(decide_start(reports[0], reports, true), StartDecision::kColdStart);
}

TEST(Bootstrap, NeedsAllMembersEmptyAndStartsTheFirstAlone) {
  auto reports = make_reports({0, 0, 0, 0, 0, 0, 0});
  EXPECT_EQ(decide_start(reports[0], reports, true), StartDecision::kBootstrap);
  EXPECT_EQ(decide_start(reports[1], reports, true), StartDecision::kWait);
  reports[0].set_has_data(true);
  EXPECT_EQ(decide_start(reports[1], reports, true), StartDecision::kBootstrap);
  reports[6] = make_report(6, 10);
  EXPECT_EQ(decide_start(reports[1], reports, true), StartDecision::kTooFewLogs);
  reports.pop_back();
  EXPECT_EQ(decide_start(reports[1], reports, true), StartDecision::kTooFewLogs);
}

TEST(ColdStart, LaterOneForgetsEarlierConsistentMembers) {
  Report target;
  target.set_cold_start_id(1);
  target.add_consistent_members("earlier");
  Report source = make_report(3, 10);
  source.set_cold_start_id(2);
  source.add_consistent_members("compared");
  merge_cold_start(source, target);
  EXPECT_THAT(target.consistent_members(), testing::ElementsAre("compared"));
  source.set_has_leader(true);
  source.clear_consistent_members();
  merge_cold_start(source, target);
  EXPECT_THAT(target.consistent_members(), testing::ElementsAre("3", "compared"));
}

/// Member IDs equal the indexes, and member 0 leads.
std::vector<MemberHealth> make_healthy_members(size_t member_count) {
  std::vector<MemberHealth> members(member_count, {.is_healthy = true});
  for (size_t index = 0; index < member_count; ++index) members[index].member.set_member_id(index);
  members[0].is_leader = true;
  return members;
}

TEST(Replacement, AddsAndPromotesBeforeItRemoves) {
  const std::vector<proto::Candidate> standbys(1);
  auto members = make_healthy_members(7);
  members[3].is_healthy = false;
  EXPECT_FALSE(plan_membership_change(members, standbys));
  members[3].needs_replacement = true;
  EXPECT_FALSE(plan_membership_change(members, {}));
  EXPECT_EQ(plan_membership_change(members, standbys).value().kind, Kind::kAddLearner);
  members.emplace_back().member.set_is_learner(true);
  EXPECT_FALSE(plan_membership_change(members, standbys));
  members[7].is_healthy = true;
  EXPECT_EQ(plan_membership_change(members, standbys).value().kind, Kind::kPromoteLearner);
  members[7].member.set_is_learner(false);
  const MembershipChange removal = plan_membership_change(members, standbys).value();
  EXPECT_EQ(removal.kind, Kind::kRemoveMember);
  EXPECT_EQ(removal.member.member_id(), 3);
}

TEST(Replacement, RevokedVoterIsRemovedWithoutAStandbyUnlessOnlyFourAreLeft) {
  auto members = make_healthy_members(7);
  members[2].is_revoked = true;
  const MembershipChange removal = plan_membership_change(members, {}).value();
  EXPECT_EQ(removal.kind, Kind::kRemoveMember);
  EXPECT_EQ(removal.member.member_id(), 2);
  members.resize(4);
  EXPECT_FALSE(plan_membership_change(members, {}));
}

/// Each character of `racks` is the label of one member.
std::vector<MemberHealth> make_labelled_members(std::string_view racks) {
  auto members = make_healthy_members(racks.size());
  for (size_t index = 0; index < racks.size(); ++index) {
    members[index].member.mutable_candidate()->set_rack(std::string(1, racks[index]));
  }
  return members;
}

TEST(Replacement, ReplacesAHealthyVoterOnlyToSpreadTheVoters) {
  const auto adds_standby = [](const std::vector<MemberHealth>& members, const char* rack) {
    std::vector<proto::Candidate> standbys(1);
    standbys[0].set_rack(rack);
    return plan_membership_change(members, standbys).has_value();
  };
  EXPECT_TRUE(adds_standby(make_labelled_members("aaaabbc"), "b"));
  EXPECT_FALSE(adds_standby(make_labelled_members("aaabbcc"), "b"));
  EXPECT_FALSE(adds_standby(make_labelled_members("abcdefg"), "h"));
  auto members = make_labelled_members("aabcdef");
  EXPECT_TRUE(adds_standby(members, "g"));
  EXPECT_FALSE(adds_standby(members, ""));
  members[4].is_healthy = false;
  EXPECT_FALSE(adds_standby(members, "g"));
}

/// Regression test for H153.
TEST(Replacement, SpellingsOfALabelAreOneRack) {
  const std::vector<MemberHealth> members = make_labelled_members("aAbcdef");
  std::vector<proto::Candidate> standbys(1);
  standbys[0].set_rack("g");
  EXPECT_TRUE(plan_membership_change(members, standbys));
  standbys[0].set_rack("B");
  EXPECT_FALSE(plan_membership_change(make_labelled_members("aabcdef"), standbys));

  std::vector<proto::Candidate> candidates(4);
  for (size_t index = 0; const char* rack : {"r1", "R01", "R-1", "r2"}) {
    candidates[index].set_rack(rack);
    candidates[index].set_coordinator_address(std::to_string(index));
    ++index;
  }
  EXPECT_EQ(select_fallback_addresses(candidates, {"0", "1"}), std::vector<std::string>{"3"});
}

TEST(Replacement, RemovesAFollowerOfTheRackWithTheMostVoters) {
  const auto removal = plan_membership_change(make_labelled_members("abcdeafg"), {}).value();
  EXPECT_EQ(removal.kind, Kind::kRemoveMember);
  EXPECT_EQ(removal.member.member_id(), 5);
}

TEST(Replacement, NewClusterHasItsVotersInDifferentRacks) {
  std::vector<Report> reports;
  proto::Membership former;
  for (const char rack : std::string_view("aaaabbbcdefg")) {
    proto::Candidate& candidate = *reports.emplace_back().mutable_candidate();
    candidate.set_supervisor_address(std::to_string(reports.size()));
    candidate.set_rack(std::string(1, rack));
    if (rack < 'c') *former.add_members()->mutable_candidate() = candidate;
  }
  std::string racks;
  for (const proto::Candidate& voter : select_voters(reports, former)) racks += voter.rack();
  std::ranges::sort(racks);
  EXPECT_EQ(racks, "abcdefg");
}

TEST(Replacement, DrainedLeaderIsRemoved) {
  auto members = make_healthy_members(8);
  members[0].needs_replacement = true;
  const MembershipChange change = plan_membership_change(members, {}).value();
  EXPECT_EQ(change.kind, Kind::kRemoveMember);
  EXPECT_EQ(change.member.member_id(), 0);
}

TEST(Replacement, DeadVoterIsRemovedBeforeADrainedOne) {
  auto members = make_healthy_members(8);
  members[1].needs_replacement = true;
  members[5].is_healthy = false;
  EXPECT_EQ(plan_membership_change(members, {}).value().member.member_id(), 5);
}

TEST(Takeover, SlowLeaderResignsOnlyIfAMajorityIsFaster) {
  std::vector<Report> reports = make_reports(std::vector<uint64_t>(kVoterCount, kCommittedIndex));
  Report& leader = reports[0];
  const auto set_samples = [&](int index, const std::vector<float>& seconds) {
    reports[index].mutable_fsync_seconds()->Assign(seconds.begin(), seconds.end());
  };
  for (int index = 0; index < kVoterCount; ++index) {
    *leader.mutable_membership()->mutable_members(index)->mutable_candidate() =
        reports[index].candidate();
    set_samples(index, {0.1F, 0.001F, 0.001F});
  }
  set_samples(0, {0.3F, 0.3F, 0.3F});
  for (int index = 1; index <= 3; ++index) set_samples(index, {0.002F, 0.002F, 0.002F});
  EXPECT_TRUE(list_faster_voters(leader, reports).empty());
  set_samples(4, {0.001F, 0.001F, 0.001F});
  const auto voters = list_faster_voters(leader, reports);
  EXPECT_EQ(voters.size(), 4U);
  EXPECT_EQ(voters.at(reports[4].candidate().supervisor_address()), 0.001F);
  set_samples(0, {5, 5, 0.02F});
  EXPECT_TRUE(list_faster_voters(leader, reports).empty());
}

TEST(Takeover, FollowerReplacesOnlyALeaderWithTooFewVotingCoordinators) {
  std::vector<Report> reports = make_reports(std::vector<uint64_t>(kVoterCount, kCommittedIndex));
  Report& follower = reports[1];
  for (int index = 0; index < kVoterCount; ++index) {
    *follower.mutable_membership()->mutable_members(index)->mutable_candidate() =
        reports[index].candidate();
    reports[index].set_has_leader(index < kQuorumCount);
  }
  reports[0].set_is_leader(true);
  reports[0].set_healthy_voter_count(kQuorumCount);
  EXPECT_FALSE(is_better_leader(follower, reports));
  reports[2].set_is_coordinator_isolated(true);
  EXPECT_TRUE(is_better_leader(follower, reports));
  reports.resize(5);
  EXPECT_FALSE(is_better_leader(reports[1], reports));
  reports[0].set_healthy_voter_count(2);
  EXPECT_TRUE(is_better_leader(reports[1], reports));
  reports.pop_back();
  EXPECT_FALSE(is_better_leader(reports[1], reports));
}

}  // namespace
}  // namespace fidelis
