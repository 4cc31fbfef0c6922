#include "base/file_operation_monitor.h"

#include <gtest/gtest.h>

namespace fidelis {
namespace {

using enum FileOperationKind;

class FileOperationMonitorTest : public ::testing::Test {
 protected:
  /// Returns whether an operation was stalled at any step.
  bool advance_time(Duration duration) {
    bool was_stalled = false;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      monitor_.advance_time(now_ += 250ms);
      was_stalled |= is_stalled();
    }
    return was_stalled;
  }

  /// As advance_time(), during one operation.
  bool run_operation(FileOperationKind kind, Duration duration) {
    const auto operation = monitor_.start_operation(kind, path_);
    const bool was_stalled = advance_time(duration);
    monitor_.finish_operation(operation);
    return was_stalled;
  }

  bool is_stalled() const { return monitor_.find_stalled_operation(10s).has_value(); }

  const std::filesystem::path path_ = "/disk/chunk";
  FileOperationMonitor monitor_;
  TimePoint now_;
};

TEST_F(FileOperationMonitorTest, StallBeginsAfterTheTimeoutAndEndsWithTheOperation) {
  EXPECT_FALSE(advance_time(100s));
  const auto operation = monitor_.start_operation(kRead, path_);
  EXPECT_FALSE(advance_time(10s));
  EXPECT_TRUE(advance_time(1s));
  const auto stalled = monitor_.find_stalled_operation(10s).value_or(StalledFileOperation());
  EXPECT_EQ(stalled.description, "operation=read path=/disk/chunk");
  EXPECT_EQ(stalled.age, 11s);
  monitor_.finish_operation(operation);
  EXPECT_FALSE(is_stalled());
}

TEST_F(FileOperationMonitorTest, PauseOfTheProcessIsNoStall) {
  monitor_.start_operation(kRead, path_);
  monitor_.advance_time(now_ += 1h);
  EXPECT_FALSE(advance_time(9s));
}

TEST_F(FileOperationMonitorTest, CompletedReadsDoNotHideAHungWrite) {
  monitor_.start_operation(kWrite, path_);
  for (int index = 0; index < 10; ++index) EXPECT_FALSE(run_operation(kRead, 1s));
  EXPECT_TRUE(run_operation(kRead, 1s));
}

TEST_F(FileOperationMonitorTest, OvertakenOperationGetsFourTimeouts) {
  monitor_.start_operation(kRead, path_);
  for (int index = 0; index < 5; ++index) EXPECT_FALSE(run_operation(kRead, 8s));
  EXPECT_TRUE(run_operation(kRead, 1s));
}

TEST_F(FileOperationMonitorTest, SyncGetsThreeTimeouts) {
  monitor_.start_operation(kSync, path_);
  EXPECT_FALSE(advance_time(30s));
  EXPECT_TRUE(advance_time(1s));
}

TEST_F(FileOperationMonitorTest, ConstantlySlowDiskStallsOnlyOnce) {
  EXPECT_TRUE(run_operation(kRead, 25s));
  for (int index = 0; index < 3; ++index) EXPECT_FALSE(run_operation(kRead, 25s));
}

TEST_F(FileOperationMonitorTest, FastOperationOrIdleTimeRestoresTheTimeout) {
  EXPECT_TRUE(run_operation(kRead, 25s));
  EXPECT_FALSE(run_operation(kRead, 0s));
  EXPECT_TRUE(run_operation(kRead, 11s));
  EXPECT_FALSE(advance_time(10s));
  EXPECT_TRUE(run_operation(kRead, 11s));
}

}  // namespace
}  // namespace fidelis
