#include "model/record_id.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace fidelis {
namespace {

TEST(RecordId, HashSearchEqualsBinarySearchForAnyDistribution) {
  std::mt19937 generator(1);
  for (const size_t size : {0, 1, 2, 9, 3000}) {
    // Uniform, only low, only high, and with many duplicates.
    for (const auto& [mask, bits] :
         {std::pair(~0U, 0U), {0xffffU, 0U}, {0xffffU, 0xffff0000U}, {0x80000003U, 0U}}) {
      std::vector<uint32_t> hashes(size);
      for (uint32_t& hash : hashes) hash = (generator() & mask) | bits;
      std::ranges::sort(hashes);
      std::vector<uint32_t> probes = {0, 1U << 31, UINT32_MAX};
      for (const uint32_t hash : hashes) probes.insert(probes.end(), {hash - 1, hash, hash + 1});
      for (const uint32_t probe : probes)
        ASSERT_EQ(contains_id_hash(hashes, probe), std::ranges::binary_search(hashes, probe));
    }
  }
}

}  // namespace
}  // namespace fidelis
