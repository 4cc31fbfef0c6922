#include "node/compute_queue.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <latch>
#include <optional>

namespace fidelis {
namespace {

/// Its one thread is blocked until run_work().
class ComputeQueueTest : public testing::Test {
 protected:
  ComputeQueueTest() {
    queue_->submit_work("blocker", {}, [this] {
      started_.count_down();
      released_.wait();
    });
    started_.wait();
  }

  bool submit_work(const std::string& user_name, Duration cpu_time, char label) {
    if (queue_->is_congested(user_name, cpu_time)) return false;
    queue_->submit_work(user_name, cpu_time, [this, label] { labels_ += label; });
    return true;
  }

  /// Returns the labels in the order in which the work ran.
  std::string run_work() {
    released_.count_down();
    queue_.reset();
    return labels_;
  }

 private:
  std::latch started_{1};
  std::latch released_{1};
  std::string labels_;
  std::optional<ComputeQueue> queue_{1};
};

TEST_F(ComputeQueueTest, UsersGetEqualShares) {
  for (int index = 0; index < 20; ++index) EXPECT_TRUE(submit_work("a", 10ms, 'a'));
  for (int index = 0; index < 10; ++index) EXPECT_TRUE(submit_work("b", 19ms, 'b'));
  EXPECT_EQ(run_work().substr(0, 9), "ababaabaa");
}

TEST_F(ComputeQueueTest, BacklogRefusesOnlyItsUsersLongWorkAndShortWorkRunsFirst) {
  EXPECT_TRUE(submit_work("a", 950ms, 'L'));
  EXPECT_TRUE(submit_work("a", 100us, 's'));
  EXPECT_TRUE(submit_work("b", 100ms, 'b'));
  EXPECT_FALSE(submit_work("a", 100ms, '-'));
  EXPECT_TRUE(submit_work("c", 100ms, 'c'));
  EXPECT_EQ(run_work(), "sbcL");
}

TEST_F(ComputeQueueTest, ManyUsersCongestTheQueueLongBeforeOneUserDoes) {
  for (int index = 0; index < 50; ++index) EXPECT_TRUE(submit_work("a", 10ms, 'a'));
  int user_count = 0;
  while (submit_work(std::to_string(user_count), 10ms, 'b')) ++user_count;
  EXPECT_NEAR(user_count, 25, 2);
  EXPECT_EQ(run_work().size(), 50 + user_count);
}

TEST(ComputeQueue, WorkYieldsToTheOtherThreads) {
  const int process_nice_value = getpriority(PRIO_PROCESS, getpid());
  int nice_value = 0;
  ComputeQueue(1, 5).submit_work("a", 1ms,
                                 [&] { nice_value = getpriority(PRIO_PROCESS, gettid()); });
  EXPECT_EQ(nice_value, std::min(19, process_nice_value + 5));
  EXPECT_EQ(getpriority(PRIO_PROCESS, getpid()), process_nice_value);
}

}  // namespace
}  // namespace fidelis
