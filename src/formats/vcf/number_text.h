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
uint8_t* write_rounded_float(uint8_t* output, float value);
/// The same if those read back as `value`, and otherwise, unlike htslib, the shortest text that
/// does.
uint8_t* write_float(uint8_t* output, float value);

/// The text of write_float() after the sign, for many floats at once, in vector registers.
struct FloatTexts {
  static constexpr size_t kCount = 128;

  /// Gives the size 0 to a value that needs write_float(), such as one with an exponent.
  void format_magnitudes(const std::array<uint32_t, kCount>& float_bits);
  uint8_t* write_text(size_t index, uint8_t* output) const {
    store_unaligned(output, first_words[index]);
    store_unaligned(output + sizeof(uint64_t), second_words[index]);
    return output + sizes[index];
  }

  std::array<uint64_t, kCount> first_words;
  std::array<uint64_t, kCount> second_words;
  std::array<uint32_t, kCount> sizes;
};

}  // namespace fidelis
