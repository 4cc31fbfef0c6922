#include "query/exec/pipeline/block_window.h"

#include <gtest/gtest.h>

namespace fidelis {
namespace {

TEST(BlockWindow, FullWindowWakesOnceWhenSeveralBlocksFit) {
  const ScanLimits limits{.max_running_block_count = 3,
                          .refill_running_block_count = 1,
                          .min_output_size_bytes = 400,
                          .max_output_size_bytes = 400};
  BlockWindow window(limits);
  std::vector<std::shared_ptr<void>> reservations;
  while (window.can_add_block()) reservations.push_back(window.add_block(100, 0));
  EXPECT_FALSE(window.finish_processing());
  EXPECT_TRUE(window.finish_processing());
  EXPECT_FALSE(window.finish_processing());

  // A consumer that is behind holds the window shut, though the pool is idle.
  while (window.can_add_block()) reservations.push_back(window.add_block(100, 0));
  EXPECT_EQ(window.get_running_count(), 2);
  EXPECT_FALSE(window.finish_processing());
  EXPECT_FALSE(window.finish_consuming(std::move(reservations[0])));
  EXPECT_TRUE(window.finish_consuming(std::move(reservations[1])));
}

TEST(BlockWindow, MissingCellsShortenBlocksOnlyWhenMemoryIsScarce) {
  ScanLimits limits{.batches = std::vector<BatchLimits>(10),
                    .target_block_size_bytes = 1000,
                    .max_running_block_count = 4,
                    .max_output_size_bytes = 16'000};
  BlockWindow window(limits);
  // Before the first block, no two batches may share a row.
  EXPECT_EQ(window.get_target_block_size(1), 400);
  const auto reservation = window.add_block(4000, 0, 4);
  EXPECT_EQ(window.get_target_block_size(1), 1000);
  limits.max_output_size_bytes = 2000;
  EXPECT_EQ(window.get_target_block_size(1), 250);
}

}  // namespace
}  // namespace fidelis
