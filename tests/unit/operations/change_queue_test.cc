#include "coordinator/operations/change_queue.h"

#include <gtest/gtest.h>

#include <latch>
#include <thread>
#include <vector>

#include "base/shared_request.h"
#include "tests/unit/storage/test_support.h"

namespace fidelis {
namespace {

TEST(ChangeQueueTest, QueuedChangesRunSeriallyAndShareOneAnnouncement) {
  constexpr size_t kChangeCount = 16;
  ChangeQueue queue(1h);
  size_t commit_count = 0;
  size_t announcement_count = 0;
  SharedRequest<size_t> announcement([&] {
    ++announcement_count;
    return commit_count;
  });
  const auto commit_change = [&] {
    const size_t former_count = commit_count;
    if (former_count == 0) {
      EXPECT_TRUE(wait_until([&] { return queue.get_pending_count() == kChangeCount; }));
    }
    commit_count = former_count + 1;
  };
  std::vector<std::jthread> callers(kChangeCount);
  for (std::jthread& caller : callers) {
    caller = std::jthread([&] {
      EXPECT_EQ(*announcement.get_result(queue.run_change(commit_change)), kChangeCount);
    });
  }
  callers.clear();
  EXPECT_EQ(announcement_count, 1);
}

TEST(ChangeQueueTest, BlockedChangeDelaysAnEarlierOneOnlyUntilTheTimeout) {
  ChangeQueue queue(1ms);
  std::latch first_return(1);
  std::jthread second_caller;
  queue.run_change([&] {
    second_caller = std::jthread([&] { queue.run_change([&] { first_return.wait(); }); });
    EXPECT_TRUE(wait_until([&] { return queue.get_pending_count() == 2; }));
  });
  EXPECT_EQ(queue.get_pending_count(), 1);
  first_return.count_down();
}

}  // namespace
}  // namespace fidelis
