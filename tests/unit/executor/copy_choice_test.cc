#include "executor/copy_choice.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

namespace fidelis {
namespace {

int count_max_chunks(std::span<const CopyNodeIds> chunks, const std::vector<bool>& uses_replica) {
  std::map<uint32_t, int> chunk_counts;
  int max_count = 0;
  for (size_t index = 0; index < chunks.size(); ++index)
    max_count = std::max(max_count, ++chunk_counts[chunks[index][uses_replica[index] ? 1 : 0]]);
  return max_count;
}

TEST(CopyChoice, NeverChoosesAMissingCopy) {
  const std::vector<CopyNodeIds> chunks = {{1, 0}, {1, 0}, {0, 1}, {0, 0}};
  EXPECT_EQ(choose_balanced_copies(chunks), std::vector<bool>({false, false, true, false}));
}

TEST(CopyChoice, BusiestNodeHasAsFewChunksAsInAnExhaustiveSearch) {
  constexpr size_t kChunkCount = 8;
  for (uint32_t seed = 0; seed < 100; ++seed) {
    std::mt19937 generator(seed);
    const uint32_t node_count = 2 + (seed % 9);
    std::vector<CopyNodeIds> chunks(kChunkCount);
    for (CopyNodeIds& node_ids : chunks) {
      for (uint32_t& node_id : node_ids) node_id = 1 + (generator() % node_count);
    }
    int expected_count = kChunkCount;
    for (uint32_t mask = 0; mask < 1U << kChunkCount; ++mask) {
      std::vector<bool> uses_replica(kChunkCount);
      for (size_t index = 0; index < kChunkCount; ++index)
        uses_replica[index] = ((mask >> index) & 1) != 0;
      expected_count = std::min(expected_count, count_max_chunks(chunks, uses_replica));
    }
    EXPECT_EQ(count_max_chunks(chunks, choose_balanced_copies(chunks)), expected_count)
        << "seed=" << seed;
  }
}

}  // namespace
}  // namespace fidelis
