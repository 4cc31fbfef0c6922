// Seven coordinators' LeaderMonitors on one simulated clock. The leader's key is a variable.

#include <array>
#include <deque>

#include "cluster/timeouts.h"
#include "maintenance/leader_monitor.h"
#include "tests/unit/liveness/seeded_test.h"

namespace fidelis {
namespace {

constexpr int kCoordinatorCount = 7;

struct Coordinator {
  explicit Coordinator(const MonotonicClock& clock) : monitor(clock) {}

  LeaderMonitor monitor;
  bool is_paused = false;
  std::array<bool, kCoordinatorCount> lacks_link{};
  LeaderReport report;
  TimePoint round_time;
  TimePoint comparison_time;
  /// The term of the probe that times out at `round_time`, or 0.
  int64_t probed_term = 0;
};

class ElectionSimulation {
 public:
  explicit ElectionSimulation(SeededRandom& random)
      : leader_index(random.draw_index(kCoordinatorCount)), random_(random) {
    for (int index = 0; index < kCoordinatorCount; ++index) coordinators.emplace_back(clock_);
    run_for(1s + random.draw_duration(2s));
  }

  /// Returns the number of elections.
  int64_t run_for(Duration duration) {
    const int64_t first_term = term_;
    for (const TimePoint end = clock_.get_time() + duration; clock_.get_time() < end;) {
      clock_.advance_time(100ms);
      for (const int index : random_.draw_permutation(kCoordinatorCount)) run_step(index);
    }
    return term_ - first_term;
  }

  Coordinator& get_leader() { return coordinators[leader_index]; }

  std::deque<Coordinator> coordinators;
  int leader_index;

 private:
  void run_step(int index) {
    Coordinator& own = coordinators[index];
    const TimePoint now = clock_.get_time();
    if (own.is_paused) return;
    if (now >= own.comparison_time) {
      own.comparison_time = now + 2s + random_.draw_duration(500ms);
      own.monitor.compare_reachability(3, 0, [&] { return own.report.unreachable_machines; });
    }
    if (now < own.round_time) return;
    int64_t term = std::exchange(own.probed_term, 0);
    own.round_time = now + 300ms;
    if (term != 0) {
      own.monitor.record_failed_probe();
    } else {
      term = term_;
      own.monitor.set_term(term, index == leader_index);
      if (index == leader_index) return;
      if (!has_link(index, leader_index)) {
        own.probed_term = term;
        own.round_time = now + kLeaderProbeTimeout;
        return;
      }
      own.monitor.record_probe(get_leader().report);
    }
    const auto is_failure_confirmed = [&] {
      int count = 0;
      for (int peer = 0; peer < kCoordinatorCount; ++peer) {
        count +=
            has_link(index, peer) && coordinators[peer].monitor.get_failed_term_revision() == term;
      }
      return count > kCoordinatorCount / 2;
    };
    if (!own.monitor.is_replacement_due(is_failure_confirmed) || term != term_) return;
    leader_index = index;
    own.monitor.set_term(++term_, /*is_own=*/true);
  }

  bool has_link(int source, int target) const {
    return source == target ||
           (!coordinators[target].is_paused && !coordinators[source].lacks_link[target]);
  }

  SeededRandom& random_;
  SimulatedClock clock_;
  int64_t term_ = 1;
};

TEST(LeaderElection, PausedLeaderIsReplacedOnceWithinSixSeconds) {
  run_seeds(50, [](SeededRandom& random) {
    ElectionSimulation simulation(random);
    // In the later rounds every coordinator has led, and needs a majority's confirmation.
    for (int round = 0; round < 12; ++round) {
      Coordinator& leader = simulation.get_leader();
      leader.is_paused = true;
      EXPECT_EQ(simulation.run_for(5s), 0);
      EXPECT_EQ(simulation.run_for(1s), 1);
      leader.is_paused = false;
      EXPECT_EQ(simulation.run_for(5s + random.draw_duration(5s)), 0);
    }
  });
}

TEST(LeaderElection, BrokenLinksElectEachCoordinatorAtMostOnce) {
  run_seeds(50, [](SeededRandom& random) {
    ElectionSimulation simulation(random);
    for (Coordinator& coordinator : simulation.coordinators) coordinator.lacks_link.fill(true);
    EXPECT_LT(simulation.run_for(1min), kCoordinatorCount);
    EXPECT_EQ(simulation.run_for(2min), 0);
  });
}

TEST(LeaderElection, ConvergesOnACoordinatorThatReachesTheMachines) {
  run_seeds(100, [](SeededRandom& random) {
    ElectionSimulation simulation(random);
    uint32_t min_count = UINT32_MAX;
    for (Coordinator& coordinator : simulation.coordinators) {
      coordinator.report.unreachable_machines.count = random.draw_index(20);
      min_count = std::min(min_count, coordinator.report.unreachable_machines.count);
    }
    EXPECT_EQ(simulation.run_for(7s), 0);
    simulation.run_for(70s);
    EXPECT_LE(simulation.get_leader().report.unreachable_machines.count,
              min_count <= 3 ? 3 : min_count + 3);
    EXPECT_EQ(simulation.run_for(1min), 0);
  });
}

TEST(LeaderElection, RackThatNobodyReachesCausesNoElection) {
  run_seeds(20, [](SeededRandom& random) {
    ElectionSimulation simulation(random);
    for (Coordinator& coordinator : simulation.coordinators) coordinator.report = {{100, 1}, 2};
    EXPECT_EQ(simulation.run_for(2min), 0);
  });
}

TEST(LeaderElection, TransfersThatSucceedBetweenFailuresDoNotKeepTheLeader) {
  run_seeds(20, [](SeededRandom& random) {
    ElectionSimulation simulation(random);
    for (uint32_t checksum = 0; Coordinator & coordinator : simulation.coordinators) {
      coordinator.report = {{3, ++checksum}, 0};
    }
    Coordinator& leader = simulation.get_leader();
    int64_t election_count = 0;
    for (const size_t excluded_count : {1, 0, 1, 0}) {
      leader.report.excluded_machine_count = excluded_count;
      election_count += simulation.run_for(4s);
    }
    EXPECT_EQ(election_count, 1);
  });
}

TEST(LeaderElection, FailingTransfersElectEachCoordinatorOnce) {
  run_seeds(20, [](SeededRandom& random) {
    ElectionSimulation simulation(random);
    for (uint32_t checksum = 0; Coordinator & coordinator : simulation.coordinators) {
      coordinator.report = {{2, ++checksum}, 2};
    }
    EXPECT_EQ(simulation.run_for(2min), kCoordinatorCount - 1);
    EXPECT_EQ(simulation.run_for(12min), 0);
  });
}

}  // namespace
}  // namespace fidelis
