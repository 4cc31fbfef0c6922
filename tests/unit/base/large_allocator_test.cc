#include "base/large_allocator.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <span>
#include <vector>

namespace fidelis {
namespace {

TEST(LargeAllocator, ReusesTheLatestReleasedBlock) {
  constexpr size_t kSizeBytes = 300'000;
  std::shared_ptr<uint8_t> first = allocate_large_memory(kSizeBytes);
  std::shared_ptr<uint8_t> second = allocate_large_memory(kSizeBytes);
  const uint8_t* const expected = second.get();
  first.reset();
  second.reset();
  EXPECT_EQ(allocate_large_memory(kSizeBytes - 1000).get(), expected);
}

TEST(LargeAllocator, LiveBlocksAreAlignedAndDisjoint) {
  const auto get_size = [](size_t index) { return (index + 1) * 130'001; };
  std::vector<std::shared_ptr<uint8_t>> blocks;
  for (size_t index = 0; index < 20; ++index) {
    blocks.push_back(allocate_large_memory(get_size(index)));
    EXPECT_EQ(reinterpret_cast<uintptr_t>(blocks.back().get()) % 4096, 0);
    std::fill_n(blocks.back().get(), get_size(index), index);
  }
  for (size_t index = 0; index < blocks.size(); ++index) {
    EXPECT_EQ(std::ranges::count(std::span(blocks[index].get(), get_size(index)), index),
              get_size(index));
  }
}

TEST(LargeAllocator, ReturningBlocksToTheKernelKeepsTheirNeighbours) {
  // The released blocks exceed the 64 MiB that the process keeps.
  constexpr size_t kBlockBytes = 700'001;
  constexpr size_t kBlockCount = 160;
  constexpr size_t kKeptInterval = 8;
  std::vector<std::shared_ptr<uint8_t>> blocks;
  for (size_t index = 0; index < kBlockCount; ++index) {
    blocks.push_back(allocate_large_memory(kBlockBytes));
    if (index % kKeptInterval == 0) std::fill_n(blocks.back().get(), kBlockBytes, 1);
  }
  for (size_t index = 0; index < kBlockCount; ++index) {
    if (index % kKeptInterval != 0) blocks[index].reset();
  }
  for (size_t index = 0; index < kBlockCount; index += kKeptInterval) {
    EXPECT_EQ(std::ranges::count(std::span(blocks[index].get(), kBlockBytes), 1), kBlockBytes);
  }
}

}  // namespace
}  // namespace fidelis
