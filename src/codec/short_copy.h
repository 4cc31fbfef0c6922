#pragma once

#include <array>
#include <cstring>

#include "base/bytes.h"

namespace fidelis {

/// Returns the end of the copy. Most pieces of a record have a few bytes, for which two overlapping
/// moves take a fraction of the time of a call to memcpy.
inline uint8_t* copy_bytes(ByteSpan bytes, uint8_t* output) {
  const size_t size = bytes.size();
  const auto copy_ends = [&](auto word) {
    std::memcpy(output, bytes.data(), sizeof(word));
    std::memcpy(output + size - sizeof(word), bytes.data() + size - sizeof(word), sizeof(word));
  };
  if (size > 32) {
    std::memcpy(output, bytes.data(), size);
  } else if (size > 16) {
    copy_ends(std::array<uint64_t, 2>{});
  } else if (size >= 8) {
    copy_ends(uint64_t{});
  } else if (size >= 4) {
    copy_ends(uint32_t{});
  } else if (size >= 2) {
    copy_ends(uint16_t{});
  } else if (size == 1) {
    *output = bytes[0];
  }
  return output + size;
}

}  // namespace fidelis
