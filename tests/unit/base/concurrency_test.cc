#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>

#include "base/byte_budget.h"
#include "base/shared_jobs.h"
#include "base/task_window.h"

namespace fidelis {
namespace {

/// A stage whose tasks run when the test calls them.
struct ManualStage {
  explicit ManualStage(ResultOrder order)
      : stage([this](std::function<void()> task) { tasks.push_back(std::move(task)); }, order) {}

  std::vector<std::function<void()>> tasks;
  OrderedStage<int> stage;
};

/// Finishes 3 tasks in the order 2, 0, 1, and returns the results that each makes available.
std::vector<std::vector<int>> take_results(ResultOrder order) {
  ManualStage manual(order);
  for (int value = 0; value < 3; ++value) manual.stage.submit_task([value] { return value; });
  std::vector<std::vector<int>> results;
  for (const size_t task_index : {2, 0, 1}) {
    manual.tasks[task_index]();
    results.emplace_back();
    while (manual.stage.is_ready()) results.back().push_back(**manual.stage.take_result());
  }
  manual.stage.close_stage();
  EXPECT_FALSE(manual.stage.take_result());
  return results;
}

TEST(OrderedStage, ResultsFollowSubmissionOrCompletionOrder) {
  using Results = std::vector<std::vector<int>>;
  EXPECT_EQ(take_results(ResultOrder::kSubmission), (Results{{}, {0}, {1, 2}}));
  EXPECT_EQ(take_results(ResultOrder::kCompletion), (Results{{2}, {0}, {1}}));
}

TEST(OrderedStage, FailureWakesTheConsumerAndTheFirstErrorIsKept) {
  ManualStage manual(ResultOrder::kSubmission);
  manual.stage.submit_task([] { return Error{ErrorCode::kCorruption, "later"}; });
  auto result = std::async(std::launch::async, [&] { return *manual.stage.take_result(); });
  manual.stage.fail_stage({ErrorCode::kCancelled, "cancelled"});
  EXPECT_TRUE(result.get().has_code(ErrorCode::kCancelled));
  manual.tasks[0]();
  manual.stage.fail_stage({ErrorCode::kCorruption, "later"});
  manual.stage.drain_tasks();
  EXPECT_TRUE(manual.stage.get_status().has_code(ErrorCode::kCancelled));
}

TEST(OrderedStage, AllocationFailuresBecomeResults) {
  bool has_thread = true;
  OrderedStage<void> stage(
      [&](const std::function<void()>& task) { has_thread ? task() : throw std::bad_alloc(); },
      ResultOrder::kSubmission);
  stage.submit_task([]() -> Status { throw std::bad_alloc(); });
  has_thread = false;
  stage.submit_task([] { return Status(); });
  EXPECT_TRUE(stage.take_result()->has_code(make_allocation_error().code));
  EXPECT_TRUE(stage.take_result()->has_code(make_allocation_error().code));
}

TEST(TaskWindow, ConsumesInOrderWithBoundedCost) {
  ThreadPool thread_pool(8);
  std::vector<int> consumed;
  TaskWindow<int> window(thread_pool, 10, [&](int value) {
    consumed.push_back(value);
    return Status();
  });
  for (int value = 0; value < 100; ++value) {
    ASSERT_TRUE(window.submit_task(3, [value] { return Result<int>(value); }).is_ok());
    EXPECT_LE(value + 1 - consumed.size(), 3);
  }
  ASSERT_TRUE(window.submit_task(1, [] { return Error{ErrorCode::kIoError, "failed"}; }).is_ok());
  EXPECT_TRUE(window.consume_all().has_code(ErrorCode::kIoError));
  EXPECT_EQ(consumed.size(), 100);
  EXPECT_TRUE(std::ranges::is_sorted(consumed));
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

TEST(ByteBudget, AdmitsWhatFitsAndAnySizeWhenEmpty) {
  ByteBudget budget(100);
  ByteBudget::Reservation first = budget.try_reserve_bytes(150);
  EXPECT_TRUE(first);
  EXPECT_FALSE(budget.try_reserve_bytes(1));
  first = budget.reserve_bytes(60);
  EXPECT_EQ(budget.get_used_bytes(), 60);
  EXPECT_TRUE(budget.has_room(40));
  EXPECT_FALSE(budget.has_room(41));
  budget.set_capacity(101);
  EXPECT_TRUE(budget.try_reserve_bytes(41));
  first.reset();
  EXPECT_EQ(budget.get_used_bytes(), 0);
}

TEST(ByteBudget, WaitingThreadsNeverExceedTheCapacity) {
  ByteBudget budget(100);
  const Status status = ThreadPool(8).run_parallel(2000, [&](size_t) {
    const ByteBudget::Reservation reservation = budget.wait_for_bytes(40);
    EXPECT_LE(budget.get_used_bytes(), 80);
    return Status();
  });
  EXPECT_TRUE(status);
  EXPECT_EQ(budget.get_used_bytes(), 0);
}

}  // namespace
}  // namespace fidelis
