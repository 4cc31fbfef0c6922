#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <numeric>
#include <random>
#include <vector>

#include "base/time.h"

namespace fidelis {

class SeededRandom {
 public:
  explicit SeededRandom(uint64_t seed) : generator_(seed) {}

  /// From 0 to `count` - 1.
  int draw_index(int count) { return static_cast<int>(generator_() % count); }
  Duration draw_duration(Duration limit) { return Duration(generator_() % limit.count()); }
  std::vector<int> draw_permutation(int count) {
    std::vector<int> indices(count);
    std::iota(indices.begin(), indices.end(), 0);
    std::ranges::shuffle(indices, generator_);
    return indices;
  }

 private:
  std::mt19937_64 generator_;
};

/// Calls `run_seed` for the seeds 1 to `seed_count`, or for $FIDELIS_SEED, until one fails.
template <typename Function>
void run_seeds(uint64_t seed_count, Function run_seed) {
  const char* const text = std::getenv("FIDELIS_SEED");
  const uint64_t last_seed = text != nullptr ? std::strtoull(text, nullptr, 10) : seed_count;
  for (uint64_t seed = text != nullptr ? last_seed : 1; seed <= last_seed; ++seed) {
    SCOPED_TRACE(fmt::format("replay: FIDELIS_SEED={} liveness_test", seed));
    SeededRandom random(seed);
    run_seed(random);
    if (::testing::Test::HasFailure()) return;
  }
}

}  // namespace fidelis
