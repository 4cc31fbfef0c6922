#include "node/degraded_read_log.h"

#include <gmock/gmock.h>

namespace fidelis {
namespace {

TEST(DegradedReadLog, ReportsTheCostliestChunksWhileTheyAreRead) {
  DegradedReadLog log([] {});
  TimePoint now;
  for (uint32_t slot_index = 0; slot_index < 20; ++slot_index)
    log.record_read({.slot_index = slot_index}, 100 + (2 * slot_index), 2, now);
  log.record_read({.slot_index = 2}, 100, 10, now);
  const auto report = log.make_report(now + 1s);
  ASSERT_EQ(report.size(), DegradedReadLog::kMaxReportedChunkCount);
  EXPECT_EQ(report[0].chunk_id().slot_index(), 2);
  EXPECT_EQ(report[0].excess_bytes(), 52 + 90);
  EXPECT_EQ(report[1].chunk_id().slot_index(), 19);
  EXPECT_EQ(log.make_report(now + 2s).size(), report.size());

  now += DegradedReadLog::kReportDuration;
  EXPECT_TRUE(log.make_report(now).empty());
  log.record_read({.slot_index = 2}, 100, 2, now);
  EXPECT_EQ(log.make_report(now).at(0).excess_bytes(), 52 + 90 + 50);

  now += DegradedReadLog::kRetentionDuration;
  EXPECT_TRUE(log.make_report(now).empty());
  log.record_read({.slot_index = 2}, 100, 2, now);
  EXPECT_EQ(log.make_report(now).at(0).excess_bytes(), 50);
}

TEST(DegradedReadLog, OnlyAnUnreportedChunkPromptsAReport) {
  int report_count = 0;
  DegradedReadLog log([&] { ++report_count; });
  const TimePoint now;
  log.record_read({.slot_index = 1}, 100, 2, now);
  log.record_read({.slot_index = 2}, 100, 2, now + 1ms);
  log.record_read({.slot_index = 1}, 100, 2, now + 1s);
  EXPECT_EQ(report_count, 1);
  log.record_reconstruction({.slot_index = 3}, 100, now + 1s);
  EXPECT_EQ(report_count, 2);
}

}  // namespace
}  // namespace fidelis
