#pragma once

#include <cstring>

#include "base/byte_io.h"

namespace fidelis::cell_deflate {

/// Writes a DEFLATE bit stream. Each write may overwrite the 8 bytes that follow the stream.
class BitWriter {
 public:
  static constexpr uint32_t kMaxBitCount = 56;

  explicit BitWriter(uint8_t* output) : end_(output) {}

  /// `bit_count` is at most kMaxBitCount, and the higher bits of `value` are zero.
  void write_bits(uint64_t value, uint32_t bit_count) {
    pending_bits_ |= value << pending_count_;
    pending_count_ += bit_count;
    store_unaligned(end_, pending_bits_);
    end_ += pending_count_ / 8;
    pending_bits_ >>= pending_count_ & ~7U;
    pending_count_ &= 7;
  }

  /// Pads the stream with zero bits to a byte boundary, and returns its end.
  uint8_t* align_to_byte() {
    write_bits(0, -pending_count_ & 7);
    return end_;
  }

  void write_aligned_bytes(ByteSpan bytes) {
    std::memcpy(align_to_byte(), bytes.data(), bytes.size());
    end_ += bytes.size();
  }

  /// Returns the end of the complete bytes.
  const uint8_t* get_end() const { return end_; }

 private:
  uint8_t* end_;
  uint64_t pending_bits_ = 0;
  uint32_t pending_count_ = 0;
};

}  // namespace fidelis::cell_deflate
