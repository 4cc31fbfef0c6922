#include "maintenance/defragmentation_schedule.h"

#include <gtest/gtest.h>

namespace fidelis {
namespace {

/// Regression test for S83. The revision of a withdrawal is its time in seconds.
TEST(DefragmentationSchedule, EachWithdrawalIsCompactedAfterOneToTwoHistoryDurations) {
  constexpr int kHistorySeconds = 70;
  for (const Duration offset : {0s, 30s, 60s}) {
    for (const int interval : {1, 3, 69, 100, 500}) {
      DefragmentationSchedule schedule(kHistorySeconds * 1s);
      int compacted_revision = 0;
      int run_second = -kHistorySeconds;
      for (int second = 1; second < 2000; ++second) {
        const TimePoint now = TimePoint() + second * 1s;
        if (second % interval == 0) schedule.add_withdrawal(second, now);
        if (const auto revision = schedule.find_due_revision(now, offset)) {
          ASSERT_GE(second - *revision, kHistorySeconds);
          ASSERT_GE(second - run_second, kHistorySeconds);
          schedule.record_success(*revision, now);
          compacted_revision = static_cast<int>(*revision);
          run_second = second;
        }
        ASSERT_LT(second - (compacted_revision + interval), 2 * kHistorySeconds) << interval;
      }
    }
  }
}

}  // namespace
}  // namespace fidelis
