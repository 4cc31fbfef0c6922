#pragma once

#include "codec/entropy/bit_stream.h"
#include "vcf/input/huffman_code.h"

namespace fidelis {

/// A literal, a match or the end of a DEFLATE block.
struct DeflateToken {
  /// 1 for a literal, and 0 for the end of the block.
  unsigned length = 0;
  /// 0 unless it is a match.
  unsigned distance = 0;
  uint8_t literal = 0;
  unsigned bit_count = 0;
};

/// The codes of one DEFLATE block with dynamic codes (RFC 1951, section 3.2.7).
///
/// The length and distance tables decode a literal and a short match by the same steps. A literal
/// selects kUnitDistanceIndex, so it acts as a match of length 1 and distance 1. For a token that
/// the tables do not cover, they give a length above the distance.
class DeflateTables {
 public:
  static constexpr unsigned kLengthBitCount = 11;
  static constexpr unsigned kDistanceBitCount = 8;
  static constexpr unsigned kMaxShortLength = 32;
  /// Its bits begin only the longest distance codeword.
  static constexpr uint8_t kUnitDistanceIndex = 0xff;

  /// The low byte is the codeword's bit count plus kLiteralFlag, and the high byte the literal. It
  /// is 0 for any other token. A sum of entries holds the sums of both counts.
  using LiteralEntry = uint16_t;
  static constexpr unsigned kLiteralFlag = 64;

  struct LengthEntry {
    /// Of the codeword and its extra bits.
    uint8_t bit_count = 0;
    uint8_t literal = 0;
    uint8_t length = 2;
    /// ORed into the index of the distance.
    uint8_t distance_index_bits = kUnitDistanceIndex;
  };
  struct DistanceEntry {
    /// With and without the extra bits.
    uint8_t bit_count = 0;
    uint8_t codeword_bit_count = 0;
    uint16_t base = 1;
  };

  /// Reads what follows the block type. Returns false if that is invalid, or a code is incomplete.
  bool read_codes(codec::BitReader& reader);

  /// Decodes any token from the low 48 of `bits`.
  DeflateToken decode_token(uint64_t bits) const;

  LiteralEntry get_literal_entry(uint64_t bits) const {
    return literal_entries_[bits & codec::get_low_mask(kLengthBitCount)];
  }
  const LengthEntry& get_length_entry(uint64_t bits) const {
    return length_entries_[bits & codec::get_low_mask(kLengthBitCount)];
  }
  /// `bits` follow those of `length`.
  const DistanceEntry& get_distance_entry(const LengthEntry& length, uint64_t bits) const {
    return distance_entries_[static_cast<uint8_t>(bits | length.distance_index_bits)];
  }

 private:
  void fill_literal_entries();
  void fill_length_entries();
  void fill_distance_entries();

  std::array<LiteralEntry, 1U << kLengthBitCount> literal_entries_;
  /// A decoder may load kMaxShortLength bytes from a `literal`, so this is not the last member.
  std::array<LengthEntry, 1U << kLengthBitCount> length_entries_;
  std::array<DistanceEntry, 1U << kDistanceBitCount> distance_entries_;
  HuffmanCode length_code_;
  HuffmanCode distance_code_;
};

}  // namespace fidelis
