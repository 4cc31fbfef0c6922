#include "tests/unit/liveness/simulated_supervisors.h"

namespace fidelis {
namespace {

constexpr uint64_t kSeedCount = 10;

TEST(VoterReplacement, ThreeDeadVotersAreReplacedOnlyAfterTheTimeout) {
  run_seeds(kSeedCount, [](SeededRandom& random) {
    SimulatedSupervisors cluster(random, 10);
    std::vector<int> victims = random.draw_permutation(kVoterCount);
    victims.resize(3);
    for (const int index : victims) cluster.machines[index].is_down = true;
    cluster.run_for(kSimulatedReplacementTimeout - 2s);
    EXPECT_EQ(std::ssize(cluster.members) + cluster.removal_count, kVoterCount);
    cluster.run_for(35s);
    for (const int index : victims) EXPECT_FALSE(cluster.members.contains(index));
    EXPECT_EQ(cluster.removal_count, 3);
  });
}

TEST(VoterReplacement, RollingRestartReplacesNoVoter) {
  run_seeds(kSeedCount, [](SeededRandom& random) {
    SimulatedSupervisors cluster(random, 8);
    for (const int index : random.draw_permutation(kVoterCount)) {
      const uint64_t expected_term_count = index == cluster.leader_index;
      cluster.machines[index].is_down = true;
      EXPECT_EQ(cluster.run_for(1s + random.draw_duration(14s)), expected_term_count);
      cluster.machines[index].is_down = false;
      EXPECT_EQ(cluster.run_for(4s), 0U);
    }
    EXPECT_FALSE(cluster.members.contains(kVoterCount));
    EXPECT_EQ(cluster.removal_count, 0);
  });
}

TEST(VoterReplacement, DrainedLeaderTransfersTheLeadershipOnceBeforeItsRemoval) {
  run_seeds(kSeedCount, [](SeededRandom& random) {
    SimulatedSupervisors cluster(random, 10);
    std::set<std::string> drained = {std::to_string(cluster.leader_index)};
    while (drained.size() < 3) drained.insert(std::to_string(random.draw_index(kVoterCount)));
    for (auto& machine : cluster.machines) machine.replacer.set_drained_machines(drained);
    EXPECT_EQ(cluster.run_for(40s), 1U);
    for (const auto& name : drained) EXPECT_FALSE(cluster.members.contains(std::stoi(name)));
  });
}

TEST(VoterReplacement, VotersOfOneRackSpreadOverTheRacks) {
  run_seeds(kSeedCount, [](SeededRandom& random) {
    SimulatedSupervisors cluster(random, 13);
    for (int index = 0; auto& machine : cluster.machines) {
      machine.rack = std::to_string(std::max(++index, kVoterCount));
    }
    cluster.run_for(60s);
    std::set<std::string> racks;
    for (const auto& member : cluster.members) racks.insert(cluster.machines[member.first].rack);
    EXPECT_EQ(std::ssize(racks), kVoterCount);
    EXPECT_EQ(cluster.removal_count, kVoterCount - 1);
  });
}

TEST(EtcdLeadership, LeaderWithAPausedSupervisorIsReplacedOnce) {
  run_seeds(kSeedCount, [](SeededRandom& random) {
    SimulatedSupervisors cluster(random, kVoterCount);
    cluster.machines[cluster.leader_index].is_supervisor_paused = true;
    EXPECT_EQ(cluster.run_for(3s), 0U);
    EXPECT_EQ(cluster.run_for(5s), 1U);
    EXPECT_EQ(cluster.run_for(20s), 0U);
  });
}

TEST(EtcdLeadership, UniformlySlowDisksKeepTheLeader) {
  run_seeds(kSeedCount, [](SeededRandom& random) {
    SimulatedSupervisors cluster(random, kVoterCount);
    for (const int index : random.draw_permutation(kVoterCount)) {
      if (index != cluster.leader_index) cluster.machines[index].fsync_seconds = 0.2F;
    }
    cluster.run_for(4s);
    cluster.machines[cluster.leader_index].fsync_seconds = 0.3F;
    EXPECT_EQ(cluster.run_for(20s), 0U);
  });
}

/// Regression test for H100.
TEST(EtcdLeadership, FaultyLeaderHasOneSuccessorWhichLosesNoPackets) {
  run_seeds(4 * kSeedCount, [](SeededRandom& random) {
    SimulatedSupervisors cluster(random, kVoterCount);
    SimulatedSupervisor& leader = cluster.machines[cluster.leader_index];
    for (int count = 0; count < 2; ++count) {
      cluster.machines[random.draw_index(kVoterCount)].loses_large_packets = true;
    }
    if (random.draw_index(2) == 0) {
      leader.fsync_seconds = 0.3F;
    } else {
      leader.refuses_probes = true;
    }
    EXPECT_EQ(cluster.run_for(20s), 1U);
    EXPECT_FALSE(cluster.machines[cluster.leader_index].loses_large_packets);
  });
}

}  // namespace
}  // namespace fidelis
