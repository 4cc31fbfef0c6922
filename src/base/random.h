#pragma once

#include <cstdint>

namespace fidelis {

/// The SplitMix64 finalizer: a bijective hash of one integer.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9ULL;
  value = (value ^ (value >> 27)) * 0x94d049bb133111ebULL;
  return value ^ (value >> 31);
}

/// Returns a non-zero identifier from the kernel's random source.
uint64_t generate_random_id();

}  // namespace fidelis
