#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>

#include "base/thread_pool.h"
#include "query/scan/pipeline/block_window.h"
#include "query/scan/pipeline/result_queue.h"
#include "query/scan/pipeline/shared_jobs.h"

namespace fidelis {
namespace {

/// Finishes 3 blocks in the order 2, 0, 1, and returns the results that each makes available.
std::vector<uint64_t> take_results(ResultQueue& queue, const std::vector<size_t>& take_counts) {
  const uint64_t sequence_numbers[] = {2, 0, 1};
  for (size_t i = 0; i < take_counts.size(); ++i) queue.begin_block();
  queue.close_queue();
  std::vector<uint64_t> order;
  for (size_t i = 0; i < take_counts.size(); ++i) {
    queue.finish_block(sequence_numbers[i], BlockResult{.row_count = sequence_numbers[i]});
    for (size_t taken = 0; taken < take_counts[i]; ++taken)
      order.push_back(queue.take_result()->row_count);
  }
  EXPECT_FALSE(queue.take_result());
  return order;
}

TEST(ResultQueue, OrderedResultsFollowTheRowsAndUnorderedOnesDoNotWait) {
  ResultQueue ordered(true);
  EXPECT_THAT(take_results(ordered, {0, 1, 2}), testing::ElementsAre(0, 1, 2));
  ResultQueue unordered(false);
  EXPECT_THAT(take_results(unordered, {1, 1, 1}), testing::ElementsAre(2, 0, 1));
}

TEST(ResultQueue, CancellationWakesTheConsumerAndTheFirstErrorIsKept) {
  ResultQueue queue(true);
  const uint64_t sequence_number = queue.begin_block();
  auto result = std::async(std::launch::async, [&] { return queue.take_result(); });
  queue.fail_scan({ErrorCode::kCancelled, "cancelled"});
  EXPECT_FALSE(result.get());
  queue.finish_block(sequence_number, Error{ErrorCode::kCorruption, "later"});
  queue.drain_blocks();
  EXPECT_TRUE(queue.get_status().has_code(ErrorCode::kCancelled));
}

TEST(BlockWindow, FullWindowWakesOnceWhenSeveralBlocksFit) {
  const ScanLimits limits{.max_running_block_count = 3,
                          .refill_running_block_count = 1,
                          .min_output_size_bytes = 400,
                          .max_output_size_bytes = 400};
  BlockWindow window(limits);
  while (window.can_add_block()) window.add_block(100, 0);
  EXPECT_FALSE(window.finish_processing());
  EXPECT_TRUE(window.finish_processing());
  EXPECT_FALSE(window.finish_processing());

  // A consumer that is behind holds the window shut, though the pool is idle.
  while (window.can_add_block()) window.add_block(100, 0);
  EXPECT_EQ(window.get_running_count(), 2);
  EXPECT_FALSE(window.finish_processing());
  EXPECT_FALSE(window.finish_consuming(100));
  EXPECT_TRUE(window.finish_consuming(100));
}

TEST(BlockWindow, MissingCellsShortenBlocksOnlyWhenMemoryIsScarce) {
  ScanLimits limits{.batches = std::vector<BatchLimits>(10),
                    .target_block_size_bytes = 1000,
                    .max_running_block_count = 4,
                    .max_output_size_bytes = 16'000};
  BlockWindow window(limits);
  // Before the first block, no two batches may share a row.
  EXPECT_EQ(window.get_target_block_size(1), 400);
  window.add_block(4000, 0, 4);
  EXPECT_EQ(window.get_target_block_size(1), 1000);
  limits.max_output_size_bytes = 2000;
  EXPECT_EQ(window.get_target_block_size(1), 250);
}

TEST(SharedJobs, EachJobRunsOnceAndEveryThreadSeesAllResults) {
  std::vector<int> run_counts(1000);
  SharedJobs jobs;
  jobs.set_job_count(run_counts.size());
  const Status status = ThreadPool(8).run_parallel(8, [&](size_t) {
    jobs.run_unclaimed_jobs([&](size_t job_index) {
      ++run_counts[job_index];
      return Status();
    });
    const Status job_status = jobs.wait_for_jobs();
    EXPECT_THAT(run_counts, testing::Each(1));
    return job_status;
  });
  EXPECT_TRUE(status);
}

TEST(SharedJobs, ErrorReachesAThreadThatRanNoJob) {
  SharedJobs jobs;
  jobs.set_job_count(2);
  jobs.run_unclaimed_jobs([](size_t) { return Error{ErrorCode::kCorruption, "invalid"}; });
  jobs.run_unclaimed_jobs([](size_t) { return Status(); });
  EXPECT_TRUE(jobs.wait_for_jobs().has_code(ErrorCode::kCorruption));
}

}  // namespace
}  // namespace fidelis
