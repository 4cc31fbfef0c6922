#include "cluster/failure_monitor.h"

#include <gtest/gtest.h>

namespace fidelis {
namespace {

TEST(FailureMonitor, InactivityMakesAPeerSlowAndThenDown) {
  SimulatedClock clock;
  FailureMonitor<int> monitor(clock, {.slow_inactivity = 2s, .down_inactivity = 6s});
  EXPECT_EQ(monitor.get_health(1), Health::kDown);
  monitor.record_message(1);
  clock.advance_time(2s);
  EXPECT_EQ(monitor.get_health(1), Health::kUp);
  clock.advance_time(3999ms);
  EXPECT_EQ(monitor.get_health(1), Health::kSlow);
  clock.advance_time(1ms);
  EXPECT_EQ(monitor.get_health(1), Health::kDown);
  monitor.record_message(1);
  EXPECT_EQ(monitor.get_health(1), Health::kUp);
}

TEST(FailureMonitor, OnlyConsecutiveFailuresCount) {
  const SimulatedClock clock;
  FailureMonitor<int> monitor(clock, {.down_failure_count = 2});
  EXPECT_EQ(monitor.get_health(1), Health::kUp);
  monitor.record_failure(1);
  monitor.record_response(1);
  monitor.record_failure(1);
  EXPECT_EQ(monitor.get_health(1), Health::kSlow);
  monitor.record_failure(1);
  EXPECT_EQ(monitor.get_health(1), Health::kDown);
  EXPECT_EQ(monitor.get_health(2), Health::kUp);
  monitor.remove_peer(1);
  EXPECT_EQ(monitor.get_health(1), Health::kUp);
}

TEST(FailureMonitor, MessagesDoNotHideALinkThatWorksInOneDirection) {
  SimulatedClock clock;
  FailureMonitor<int> monitor(clock, {.down_inactivity = 3s, .down_failure_duration = 5s});
  for (int second = 0; second < 10; ++second) {
    monitor.record_failure(1);
    monitor.record_message(1);
    EXPECT_EQ(monitor.get_health(1), second <= 5 ? Health::kSlow : Health::kDown) << second;
    clock.advance_time(1s);
  }
  monitor.record_response(1);
  EXPECT_EQ(monitor.get_health(1), Health::kUp);
}

TEST(FailureMonitor, APeerIsSlowUntilItsNextTimelyResponse) {
  const SimulatedClock clock;
  FailureMonitor<int> monitor(clock, {});
  monitor.record_response(1, /*is_slow=*/true);
  monitor.record_message(1);
  EXPECT_EQ(monitor.get_health(1), Health::kSlow);
  monitor.record_response(1);
  EXPECT_EQ(monitor.get_health(1), Health::kUp);
}

}  // namespace
}  // namespace fidelis
