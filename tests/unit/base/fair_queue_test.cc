#include "base/fair_queue.h"

#include <gtest/gtest.h>

#include <string>

namespace fidelis {
namespace {

class FairQueueTest : public testing::Test {
 protected:
  static constexpr double kMaxBurstCost = 4;
  struct Item {
    double cost;
    char label;
  };

  void push_items(int key, char label, int count) {
    for (int index = 0; index < count; ++index) queue_.push_item({1, label}, key);
  }

  std::string pop_items(size_t count) {
    std::string labels;
    while (labels.size() < count) labels += queue_.pop_item(kMaxBurstCost).label;
    return labels;
  }

  FairQueue<int, FifoQueue<Item>> queue_;
};

TEST_F(FairQueueTest, ShortFlowsFinishOneAfterAnother) {
  push_items(0, 'a', 3);
  push_items(1, 'b', 3);
  push_items(2, 'c', 1);
  EXPECT_EQ(pop_items(7), "caaabbb");
  EXPECT_TRUE(queue_.is_empty());
}

TEST_F(FairQueueTest, LongFlowsTakeTurnsWhateverTheirLengths) {
  push_items(0, 'a', 2000);
  push_items(1, 'b', 20);
  EXPECT_EQ(pop_items(8), "abababab");
}

TEST_F(FairQueueTest, RepeatedShortFlowGetsOnlyItsShare) {
  push_items(0, 'a', 2000);
  push_items(1, 'b', 1);
  int short_count = 0;
  for (int index = 0; index < 1000; ++index) {
    if (pop_items(1) != "b") continue;
    ++short_count;
    push_items(1, 'b', 1);
  }
  EXPECT_NEAR(short_count, 500, kMaxBurstCost);
}

TEST_F(FairQueueTest, ShortFlowOvertakesALongOneThatQueuesFewItemsAtATime) {
  push_items(0, 'a', 2);
  for (int index = 0; index < 10; ++index) {
    ASSERT_EQ(pop_items(1), "a");
    push_items(0, 'a', 1);
  }
  push_items(1, 'b', 3);
  EXPECT_EQ(pop_items(5), "bbbaa");
}

TEST_F(FairQueueTest, RemovedItemsCountForNothingAndAnAddedChargeDoes) {
  push_items(0, 'a', 2);
  push_items(1, 'x', 5);
  push_items(1, 'b', 1);
  push_items(2, 'c', 1);
  EXPECT_EQ(queue_.remove_items([](const Item& item) { return item.label == 'x'; }, 1).size(), 5);
  queue_.add_charge(2, 3);
  EXPECT_EQ(pop_items(4), "baac");
  EXPECT_TRUE(queue_.is_empty());
}

TEST_F(FairQueueTest, NewFlowsDoNotStarveALongOne) {
  push_items(0, 'a', 10);
  std::string labels;
  for (int key = 1; key <= 100; ++key) {
    push_items(key, 'n', 1);
    labels += pop_items(1);
  }
  EXPECT_GE(std::ranges::count(labels, 'a'), 5);
}

}  // namespace
}  // namespace fidelis
