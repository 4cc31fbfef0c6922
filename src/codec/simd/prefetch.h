#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace fidelis::codec {

/// Requests a short array into the L2 cache, or the start of a long one, which the hardware
/// continues.
[[gnu::always_inline]] inline void prefetch_row(const void* row, size_t size_bytes) {
  constexpr size_t kLineBytes = 64;
  constexpr size_t kMaxSizeBytes = 2048;
  // An unaligned row ends in one more line.
  const size_t end = std::min(size_bytes, kMaxSizeBytes) + kLineBytes - 1;
  for (size_t offset = 0; offset < end; offset += kLineBytes)
    __builtin_prefetch(static_cast<const uint8_t*>(row) + offset, 0, 2);
}

}  // namespace fidelis::codec
