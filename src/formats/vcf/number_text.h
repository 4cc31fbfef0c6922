#pragma once

#include <array>
#include <cstdint>

#include "base/byte_io.h"

/// Decimal text of numbers, as htslib prints them. Each function returns the end of its text and
/// may overwrite up to kMaxNumberTextBytes bytes at `output`.
namespace fidelis {

inline constexpr size_t kMaxNumberTextBytes = 24;

namespace internal {

inline constexpr uint32_t kSmallNumberCount = 1000;
/// Each element holds up to three digits, and their count in the highest byte.
extern const std::array<uint32_t, kSmallNumberCount> kSmallNumberTexts;

uint8_t* write_large_integer(uint8_t* output, int64_t value);

}  // namespace internal

inline uint8_t* write_integer(uint8_t* output, int64_t value) {
  if (static_cast<uint64_t>(value) >= internal::kSmallNumberCount) {
    return internal::write_large_integer(output, value);
  }
  const uint32_t text = internal::kSmallNumberTexts[value];
  store_unaligned(output, text);
  return output + (text >> 24);
}

/// Writes six significant digits without trailing zeros.
uint8_t* write_float(uint8_t* output, float value);

}  // namespace fidelis
