#pragma once

#include <array>

#include "formats/deflate/block_codes.h"

namespace fidelis::cell_deflate {

/// Writes long sequences of literals with AVX-512's byte lookups. The bits are those of a scalar
/// loop over the codewords.
class LiteralWriter {
 public:
  static constexpr size_t kGroupLiteralCount = 64;

  explicit LiteralWriter(const BlockCodes& codes);

  /// Writes whole groups from the start of `literals`, and returns the number of their literals.
  /// That is 0 without AVX-512.
  size_t write_groups(ByteSpan literals, BitWriter& writer) const;

 private:
  using ByteTable = std::array<uint8_t, 256>;

  /// Of the codewords, by literal.
  ByteTable low_bytes_;
  ByteTable high_bytes_;
  ByteTable bit_counts_;
};

}  // namespace fidelis::cell_deflate
