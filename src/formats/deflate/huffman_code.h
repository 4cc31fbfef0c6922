#pragma once

#include <cstdint>
#include <span>

#include "formats/deflate/bit_writer.h"

namespace fidelis::cell_deflate {

/// Literals, the end of a block, and match lengths.
inline constexpr size_t kLiteralSymbolCount = 286;
inline constexpr size_t kDistanceSymbolCount = 30;

struct Codeword {
  /// In the order of the bit stream.
  uint16_t bits = 0;
  uint16_t bit_count = 0;
};

/// Sets `codewords` to a complete canonical code for the symbols whose count is not zero. Both
/// spans have the same size, from 2 to kLiteralSymbolCount; counts are below 2^23.
void build_huffman_code(std::span<const uint32_t> counts, uint32_t max_bit_count,
                        std::span<Codeword> codewords);

/// Writes what follows the three first bits of a block with dynamic codes (RFC 1951, 3.2.7).
void write_code_lengths(std::span<const Codeword> literals, std::span<const Codeword> distances,
                        BitWriter& writer);

}  // namespace fidelis::cell_deflate
