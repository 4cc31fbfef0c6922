#pragma once

#include <cstdint>
#include <span>

#include "base/bytes.h"

namespace fidelis::pgen {

/// Appends small values to `output`, from its next byte on and with the first in the lowest bits.
class PackedArrayWriter {
 public:
  explicit PackedArrayWriter(Bytes& output) : output_(output) {}

  /// `bit_count` is 0, 1, 2, 4 or 8, and the same in each call.
  void append_value(uint32_t value, uint32_t bit_count) {
    if (bit_count == 0) return;
    if (bit_offset_ == 0) output_.push_back(0);
    output_.back() |= value << bit_offset_;
    bit_offset_ = (bit_offset_ + bit_count) % 8;
  }

  /// Appends the bits of `bits` that `mask` selects.
  void append_masked_bits(uint64_t bits, uint64_t mask) {
    for (; mask != 0; mask &= mask - 1) append_value((bits & mask & -mask) != 0 ? 1 : 0, 1);
  }

 private:
  Bytes& output_;
  uint32_t bit_offset_ = 0;
};

/// A longer list saves little, and PLINK 2 refuses one with more than an eighth of the samples.
constexpr size_t get_max_difflist_length(size_t sample_count) { return sample_count / 16; }

/// Appends a difflist of the ascending `sample_indexes`. `packed_categories` may be empty.
void append_difflist(std::span<const uint32_t> sample_indexes, ByteSpan packed_categories,
                     size_t sample_count, Bytes& output);

/// Returns the number of bytes that hold `value`; at least 1.
size_t get_integer_size(uint64_t value);
void append_sized_integer(uint64_t value, size_t size_bytes, Bytes& output);

}  // namespace fidelis::pgen
