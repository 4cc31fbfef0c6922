#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace fidelis {

/// A complete canonical Huffman code of DEFLATE (RFC 1951, section 3.2.2).
class HuffmanCode {
 public:
  static constexpr unsigned kMaxBitCount = 15;
  static constexpr unsigned kMaxSymbolCount = 288;

  struct Codeword {
    unsigned symbol;
    unsigned bit_count;
    /// In the order of the stream: the first bit is the lowest.
    unsigned bits;
  };

  /// `bit_counts` is indexed by symbol, with 0 for an unused one. Returns false, and leaves the
  /// code unusable, unless every bit string begins with exactly one codeword.
  bool assign_bit_counts(std::span<const uint8_t> bit_counts);

  /// Returns the codeword in the low bits of `bits`.
  Codeword decode_codeword(uint64_t bits) const {
    const uint16_t prefix = reverse_bits(bits) >> 1;
    uint16_t bit_count = 0;
    for (const uint16_t end : prefix_ends_) bit_count += prefix >= end;
    const unsigned rank = (prefix - prefix_ends_[bit_count - 1]) >> (kMaxBitCount - bit_count);
    return {symbols_[first_indexes_[bit_count] + rank], bit_count,
            static_cast<unsigned>(bits) & ((1U << bit_count) - 1)};
  }

  /// Calls `visit(codeword)` for each codeword of `bit_count` bits.
  template <typename Visitor>
  void visit_codewords(unsigned bit_count, Visitor visit) const {
    unsigned prefix = prefix_ends_[bit_count - 1];
    for (unsigned index = first_indexes_[bit_count]; index < first_indexes_[bit_count + 1];
         ++index, prefix += 1U << (kMaxBitCount - bit_count)) {
      visit(Codeword{symbols_[index], bit_count, reverse_bits(prefix << 1)});
    }
  }

 private:
  static uint16_t reverse_bits(uint16_t bits) { return __builtin_bitreverse16(bits); }

  /// By bit count: the end of the codewords of at most that many bits, each padded to kMaxBitCount
  /// bits with its first bit highest.
  std::array<uint16_t, kMaxBitCount + 1> prefix_ends_{};
  /// By bit count, into `symbols_`, which is in the order of the codewords.
  std::array<uint16_t, kMaxBitCount + 2> first_indexes_{};
  std::array<uint16_t, kMaxSymbolCount> symbols_{};
};

}  // namespace fidelis
