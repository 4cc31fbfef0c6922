#include "base/running_clock.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

namespace fidelis {
namespace {

constexpr Duration kPauseDuration = 4 * RunningClock::kMaxStep;

/// Stops this process, and returns whether the clock left out the time until it was resumed.
bool is_pause_excluded() {
  const TimePoint start_time = Clock::now();
  const RunningClock clock;
  const TimePoint running_start_time = clock.get_time();
  std::raise(SIGSTOP);
  const Duration running_duration = clock.get_time() - running_start_time;
  return running_duration > Duration::zero() &&
         Clock::now() - start_time - running_duration >= kPauseDuration - RunningClock::kMaxStep;
}

// The suffix makes GoogleTest run this suite first, before any test has started a thread.
TEST(RunningClockDeathTest, ExcludesAPauseOfTheProcess) {
  const pid_t process_id = fork();
  ASSERT_GE(process_id, 0);
  if (process_id == 0) std::_Exit(is_pause_excluded() ? EXIT_SUCCESS : EXIT_FAILURE);
  int status = 0;
  ASSERT_EQ(waitpid(process_id, &status, WUNTRACED), process_id);
  ASSERT_TRUE(WIFSTOPPED(status));
  std::this_thread::sleep_for(kPauseDuration);
  ASSERT_EQ(kill(process_id, SIGCONT), 0);
  ASSERT_EQ(waitpid(process_id, &status, 0), process_id);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace fidelis
