#include "ingest/repair_wait.h"

#include <gtest/gtest.h>

namespace fidelis {
namespace {

struct StatusCounts {
  uint64_t missing = 0;
  uint32_t active = 0;
  uint64_t repaired = 0;
  uint64_t failed = 0;
  uint64_t unreadable = 0;
};

proto::ClusterStatus make_status(const StatusCounts& counts) {
  proto::ClusterStatus status;
  status.set_missing_chunk_count(counts.missing);
  status.set_unreadable_stripe_count(counts.unreadable);
  status.mutable_repair()->set_active_transfer_count(counts.active);
  status.mutable_repair()->mutable_repaired_parity()->set_chunk_count(counts.repaired);
  status.mutable_repair()->set_failed_transfer_count(counts.failed);
  return status;
}

TEST(RepairMonitorTest, SlowRepairHasProgressUntilItStops) {
  RepairMonitor monitor;
  EXPECT_TRUE(monitor.detect_progress(make_status({.missing = 9, .active = 1, .failed = 1})));
  EXPECT_TRUE(monitor.detect_progress(make_status({.missing = 9, .active = 1, .failed = 1})));
  EXPECT_TRUE(monitor.detect_progress(make_status({.missing = 8, .repaired = 1, .failed = 2})));
  EXPECT_FALSE(monitor.detect_progress(make_status({.missing = 8, .repaired = 1, .failed = 2})));
}

TEST(RepairMonitorTest, NewLeaderContinuesTheRepair) {
  RepairMonitor monitor;
  EXPECT_TRUE(monitor.detect_progress(make_status({.missing = 9, .repaired = 5, .failed = 2})));
  EXPECT_TRUE(monitor.detect_progress(make_status({.missing = 9, .active = 1})));
}

TEST(RepairMonitorTest, FailingTransfersAreNoProgress) {
  RepairMonitor monitor;
  EXPECT_TRUE(monitor.detect_progress(make_status({.missing = 9, .active = 1, .failed = 1})));
  EXPECT_FALSE(monitor.detect_progress(make_status({.missing = 9, .active = 1, .failed = 2})));
}

TEST(RepairMonitorTest, UnrelatedTransfersAreNoProgress) {
  EXPECT_FALSE(RepairMonitor().detect_progress(make_status({.active = 3, .repaired = 5})));
  EXPECT_FALSE(
      RepairMonitor().detect_progress(make_status({.missing = 4, .active = 3, .unreadable = 1})));
}

}  // namespace
}  // namespace fidelis
