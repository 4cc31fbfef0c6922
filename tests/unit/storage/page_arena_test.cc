#include "storage/page_arena.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "model/page_format.h"

namespace fidelis {
namespace {

TEST(PageArena, BuffersNeverOverlapAndFreedRunsMerge) {
  constexpr uint64_t kCapacityPageCount = 64;
  const auto arena = std::make_shared<PageArena>(kCapacityPageCount * kPageBytes);
  const uint8_t* const start = arena->allocate_pages(kCapacityPageCount).data();

  // Together they often exceed the capacity.
  std::vector<Buffer> buffers(16);
  std::mt19937 random(buffers.size());
  for (int step = 0; step < 1000; ++step) {
    const auto index = static_cast<uint8_t>(random() % buffers.size());
    Buffer& buffer = buffers[index];
    ASSERT_EQ(std::ranges::count(buffer, index), buffer.size());
    buffer = arena->allocate_pages(1 + random() % 8);
    ASSERT_EQ(reinterpret_cast<uintptr_t>(buffer.data()) % kPageBytes, 0);
    std::ranges::fill(buffer, index);
  }
  buffers.clear();
  EXPECT_EQ(arena->allocate_pages(kCapacityPageCount).data(), start);
}

}  // namespace
}  // namespace fidelis
