#include "cluster/timeouts.h"
#include "tests/unit/liveness/seeded_test.h"

namespace fidelis {
namespace {

constexpr int kNodeCount = 1000;
constexpr Duration kNodeTimeout = 5s;
constexpr Duration kStep = 250ms;

TEST(FailureDetection, FindsEachStoppedNodeAndNoneThatLosesSingleHeartbeats) {
  run_seeds(5, [](SeededRandom& random) {
    struct Node {
      TimePoint stop_time;
      TimePoint restart_time;
      TimePoint heartbeat_time;
      int lost_count = 0;
    };
    SimulatedClock clock;
    FailureMonitor<int> monitor(clock, make_node_thresholds(kNodeTimeout));
    const TimePoint start_time = clock.get_time();
    std::vector<Node> nodes;
    for (int index = 0; index < kNodeCount; ++index) {
      const TimePoint stop_time = start_time + random.draw_duration(100s);
      nodes.push_back({stop_time, stop_time + random.draw_duration(20s), start_time});
      monitor.record_message(index);
    }
    for (; clock.get_time() < start_time + 50s; clock.advance_time(kStep)) {
      const TimePoint now = clock.get_time();
      for (int index = 0; index < kNodeCount; ++index) {
        Node& node = nodes[index];
        const bool is_stopped = now >= node.stop_time && now < node.restart_time;
        if (!is_stopped && now >= node.heartbeat_time) {
          node.heartbeat_time = now + 1s + random.draw_duration(kStep);
          const bool is_lost = node.lost_count < 2 && random.draw_index(5) == 0;
          node.lost_count = is_lost ? node.lost_count + 1 : 0;
          if (!is_lost) monitor.record_message(index);
        }
        if (now < node.stop_time || now > node.restart_time + kNodeTimeout) {
          ASSERT_FALSE(monitor.is_down(index));
        } else if (is_stopped && now >= node.stop_time + kNodeTimeout) {
          ASSERT_TRUE(monitor.is_down(index));
        } else if (is_stopped && now >= node.stop_time + (kNodeTimeout / 3)) {
          ASSERT_NE(monitor.get_health(index), Health::kUp);
        }
      }
    }
  });
}

}  // namespace
}  // namespace fidelis
