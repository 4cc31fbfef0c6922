#pragma once

#include <cstdint>

#include "base/random.h"

namespace fidelis::bench {

/// SplitMix64. Unlike the standard distributions, it gives the same values with every library.
class RandomStream {
 public:
  explicit RandomStream(uint64_t seed) : state_(mix_bits(seed)) {}

  uint64_t draw_bits() { return mix_bits(state_ += 0x9e3779b97f4a7c15ULL); }
  uint64_t draw_below(uint64_t limit) { return draw_bits() % limit; }
  /// In [0, 1).
  double draw_uniform() { return static_cast<double>(draw_bits() >> 11) * 0x1p-53; }

 private:
  uint64_t state_;
};

/// Maps 32 random bits to an approximately standard normal value: a scaled sum of four bytes.
inline float convert_to_normal(uint32_t bits) {
  const uint32_t pairs = (bits & 0x00ff00ffU) + ((bits >> 8) & 0x00ff00ffU);
  return (static_cast<float>((pairs & 0xffffU) + (pairs >> 16)) - 510.0F) / 147.8F;
}

}  // namespace fidelis::bench
