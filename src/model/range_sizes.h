#pragma once

#include <span>

#include "base/bytes.h"

namespace fidelis {

inline uint64_t sum_range_sizes(std::span<const ByteRange> ranges) {
  uint64_t size_bytes = 0;
  for (const ByteRange& range : ranges) size_bytes += range.size;
  return size_bytes;
}

}  // namespace fidelis
