#pragma once

#include <bit>
#include <cstdint>
#include <span>

#include "base/byte_io.h"
#include "codec/simd/dispatch.h"

namespace fidelis::pgen {

/// Returns the number of bytes that hold `value`; at least 1.
size_t get_integer_size(uint64_t value);
void append_sized_integer(uint64_t value, size_t size_bytes, Bytes& output);

/// Appends small values to `output`, from its next byte on and with the first in the lowest bits.
/// They are complete after finish_array(), and nothing else may be appended before.
class PackedArrayWriter {
 public:
  explicit PackedArrayWriter(Bytes& output) : output_(output) {}

  /// `bit_count` is at most 64, and the higher bits of `value` are zero.
  void append_value(uint64_t value, uint32_t bit_count) {
    pending_bits_ |= value << pending_count_;
    pending_count_ += bit_count;
    if (pending_count_ < 64) return;
    append_fixed(output_, uint64_t{pending_bits_});
    pending_count_ -= 64;
    pending_bits_ = pending_count_ == 0 ? 0 : value >> (bit_count - pending_count_);
  }

  /// Appends the bits of `bits` that `mask` selects.
  void append_masked_bits(uint64_t bits, uint64_t mask) {
    append_value(extract_bits(bits, mask), std::popcount(mask));
  }

  void finish_array() const {
    append_sized_integer(pending_bits_, (pending_count_ + 7) / 8, output_);
  }

 private:
  uint64_t extract_bits(uint64_t bits, uint64_t mask) const {
    uint64_t result = 0;
#if defined(__x86_64__)
    if (has_bmi2_) {
      // The intrinsic would need a copy of each caller for that target.
      asm volatile("pext %2, %1, %0" : "=r"(result) : "r"(bits), "r"(mask));
      return result;
    }
#endif
    for (uint64_t bit = 1; mask != 0; mask &= mask - 1, bit <<= 1)
      result |= (bits & mask & -mask) != 0 ? bit : 0;
    return result;
  }

  Bytes& output_;
  uint64_t pending_bits_ = 0;
  uint32_t pending_count_ = 0;
  const bool has_bmi2_ = codec::get_simd_level() != codec::SimdLevel::kBaseline;
};

/// A longer list saves little, and PLINK 2 refuses one with more than an eighth of the samples.
constexpr size_t get_max_difflist_length(size_t sample_count) { return sample_count / 16; }

/// Appends a difflist of the ascending `sample_indexes`. `packed_categories` may be empty.
void append_difflist(std::span<const uint32_t> sample_indexes, ByteSpan packed_categories,
                     size_t sample_count, Bytes& output);

}  // namespace fidelis::pgen
