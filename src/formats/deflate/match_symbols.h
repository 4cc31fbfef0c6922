#pragma once

#include <array>
#include <bit>

#include "formats/deflate/cell_matcher.h"
#include "formats/deflate/huffman_code.h"

/// DEFLATE's symbols for the lengths and distances of matches (RFC 1951, 3.2.5).
namespace fidelis::cell_deflate {

inline constexpr size_t kEndOfBlockSymbol = 256;

struct MatchSymbol {
  uint16_t symbol = 0;
  /// The extra bits are the lowest of the length minus 3, or of the distance minus 1.
  uint16_t extra_bit_count = 0;

  uint32_t get_extra_bits(uint32_t value) const { return value & ((1U << extra_bit_count) - 1); }
};

/// Each power of two has 2^`mantissa_bits` symbols.
constexpr MatchSymbol make_match_symbol(uint32_t value, uint32_t mantissa_bits) {
  const uint32_t bit_count = std::bit_width(value >> (mantissa_bits + 1));
  return {static_cast<uint16_t>((bit_count << mantissa_bits) + (value >> bit_count)),
          static_cast<uint16_t>(bit_count)};
}

inline constexpr auto kLengthSymbols = [] {
  std::array<MatchSymbol, kMaxMatchBytes + 1> symbols;
  for (uint32_t length = kMinMatchBytes; length < kMaxMatchBytes; ++length) {
    symbols[length] = make_match_symbol(length - kMinMatchBytes, 2);
    symbols[length].symbol += kEndOfBlockSymbol + 1;
  }
  symbols[kMaxMatchBytes] = {kLiteralSymbolCount - 1, 0};
  return symbols;
}();

/// By the distance minus 1 up to this, and then by each 128 distances.
inline constexpr uint32_t kNearDistanceCount = 256;
inline constexpr auto kDistanceSymbols = [] {
  std::array<MatchSymbol, kNearDistanceCount + (kMaxDistance >> 7)> symbols;
  for (uint32_t index = 0; index < symbols.size(); ++index) {
    symbols[index] = make_match_symbol(
        index < kNearDistanceCount ? index : (index - kNearDistanceCount) << 7, 1);
  }
  return symbols;
}();

[[gnu::always_inline]] inline MatchSymbol get_distance_symbol(uint32_t distance) {
  const uint32_t value = distance - 1;
  const bool is_near = value < kNearDistanceCount;
  return kDistanceSymbols[__builtin_unpredictable(is_near) ? value
                                                           : kNearDistanceCount + (value >> 7)];
}

}  // namespace fidelis::cell_deflate
