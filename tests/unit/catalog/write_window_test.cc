#include <gtest/gtest.h>

#include "coordinator/ingest/part_transitions.h"

namespace fidelis {
namespace {

/// Returns the stripes of each writer after the writers have, in order, taken all that they can.
std::vector<int> fill_window(int writer_count, uint32_t write_window) {
  proto::PartAllocation allocation;
  for (int index = 0; index < writer_count; ++index) allocation.add_writers();
  std::vector<int> stripe_counts;
  for (proto::PartWriter& writer : *allocation.mutable_writers()) {
    while (has_window_capacity(allocation, writer, write_window)) {
      writer.add_window_stripe_indexes(0);
    }
    stripe_counts.push_back(writer.window_stripe_indexes_size());
  }
  return stripe_counts;
}

TEST(WriteWindowTest, FirstWriterLeavesAStripeToEachOther) {
  EXPECT_EQ(fill_window(1, 4), std::vector({4}));
  EXPECT_EQ(fill_window(3, 5), std::vector({3, 1, 1}));
  EXPECT_EQ(fill_window(4, 2), std::vector({1, 1, 0, 0}));
}

}  // namespace
}  // namespace fidelis
