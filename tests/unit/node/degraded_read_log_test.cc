#include "node/degraded_read_log.h"

#include <gmock/gmock.h>

namespace fidelis {
namespace {

TEST(DegradedReadLog, ReportsTheMostReadChunksOnce) {
  DegradedReadLog log;
  for (uint32_t slot_index = 0; slot_index < 10; ++slot_index) {
    log.record_read({.slot_index = slot_index}, 100 + slot_index);
  }
  log.record_read({.slot_index = 2}, 100);
  std::vector<uint32_t> slot_indexes;
  for (const auto& chunk : log.take_report()) slot_indexes.push_back(chunk.chunk_id().slot_index());
  EXPECT_THAT(slot_indexes, testing::ElementsAre(2, 9, 8, 7));
  EXPECT_TRUE(log.take_report().empty());
}

}  // namespace
}  // namespace fidelis
