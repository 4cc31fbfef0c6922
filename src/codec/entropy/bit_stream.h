#pragma once

#include <algorithm>
#include <bit>
#include <memory>

#include "base/byte_io.h"

/// Bit streams, least significant bit first.
namespace fidelis::codec {

/// A stream is read once, and seldom from this core's cache.
constexpr size_t kPrefetchDistanceBytes = 1024;

constexpr uint64_t get_low_mask(unsigned bit_count) { return (uint64_t{1} << bit_count) - 1; }

/// The mask of the lanes below `count` among the 64 that start at `lane`.
constexpr uint64_t get_valid_lanes(size_t lane, size_t count) {
  return count - lane >= 64 ? UINT64_MAX : get_low_mask(count - lane);
}

/// Returns the 64 bits from bit `position` on. Reads 9 bytes.
inline uint64_t load_bits(const uint8_t* bytes, size_t position) {
  const uint8_t* first = bytes + position / 8;
  const unsigned shift = position % 8;
  return load_unaligned<uint64_t>(first) >> shift | (uint64_t{first[8]} << 1) << (63 - shift);
}

/// Appends bits to memory that the caller has reserved. Small enough to live in registers.
class BitCursor {
 public:
  static constexpr unsigned kMaxShortBitCount = 56;

  BitCursor() = default;
  /// `word` holds the first `bit_count` bits of the byte at `address`.
  explicit BitCursor(uint8_t* address, uint64_t word = 0, unsigned bit_count = 0)
      : address_(address), word_(word), bit_count_(bit_count) {}

  /// `bit_count` is at most 64, and `bits` has no higher bit set.
  void write_bits(uint64_t bits, unsigned bit_count) {
    const uint64_t carry = (bits >> 1) >> (63 - bit_count_);
    const bool has_carry = bit_count_ + bit_count >= 64;
    write_short_bits(bits, bit_count);
    word_ = has_carry ? carry : word_;
  }

  /// As write_bits(), and faster, for up to kMaxShortBitCount bits.
  void write_short_bits(uint64_t bits, unsigned bit_count) {
    word_ |= bits << bit_count_;
    store_unaligned(address_, word_);
    bit_count_ += bit_count;
    address_ += bit_count_ / 8;
    word_ >>= bit_count_ & kMaxShortBitCount;
    bit_count_ %= 8;
  }

  void write_zeros(size_t bit_count) {
    for (; bit_count > kMaxShortBitCount; bit_count -= kMaxShortBitCount)
      write_short_bits(0, kMaxShortBitCount);
    write_short_bits(0, bit_count);
  }

  /// Stores the pending bits, and returns the number of bits since `start`.
  size_t flush_bits(const uint8_t* start) const {
    store_unaligned(address_, word_);
    return (address_ - start) * 8 + bit_count_;
  }

 private:
  uint8_t* address_ = nullptr;
  uint64_t word_ = 0;
  unsigned bit_count_ = 0;
};

class BitWriter {
 public:
  /// Returns a cursor with room for `max_bit_count` bits; pass it to close_cursor() afterwards.
  BitCursor open_cursor(size_t max_bit_count) {
    const size_t required_size = (bit_count_ + max_bit_count) / 8 + 24;
    if (capacity_bytes_ < required_size) [[unlikely]]
      grow_storage(required_size);
    uint8_t* address = bytes_.get() + bit_count_ / 8;
    const unsigned used_count = bit_count_ % 8;
    return BitCursor(address, *address & get_low_mask(used_count), used_count);
  }
  void close_cursor(const BitCursor& cursor) { bit_count_ = cursor.flush_bits(bytes_.get()); }

  void write_bits(uint64_t bits, unsigned bit_count) {
    BitCursor cursor = open_cursor(bit_count);
    cursor.write_bits(bits, bit_count);
    close_cursor(cursor);
  }

  /// Writes the Elias gamma code of `value + 1`.
  void write_gamma(uint32_t value) {
    const uint64_t code = uint64_t{value} + 1;
    const unsigned low_count = std::bit_width(code) - 1;
    BitCursor cursor = open_cursor(low_count * 2 + 1);
    cursor.write_short_bits(uint64_t{1} << low_count, low_count + 1);
    cursor.write_short_bits(code & get_low_mask(low_count), low_count);
    close_cursor(cursor);
  }

  /// The last byte is padded with zero bits. Valid until the next write.
  ByteSpan get_bytes() const { return {bytes_.get(), (bit_count_ + 7) / 8}; }
  void clear_bits() { bit_count_ = 0; }

 private:
  /// Most of the room of a cursor stays unused, so it is not initialized.
  void grow_storage(size_t min_size_bytes) {
    capacity_bytes_ = std::max(min_size_bytes, capacity_bytes_ * 2);
    auto bytes = std::make_unique_for_overwrite<uint8_t[]>(capacity_bytes_);
    std::ranges::copy(get_bytes(), bytes.get());
    bytes[(bit_count_ + 7) / 8] = 0;
    bytes_ = std::move(bytes);
  }

  std::unique_ptr<uint8_t[]> bytes_;
  size_t capacity_bytes_ = 0;
  size_t bit_count_ = 0;
};

/// Parses untrusted bits. Passing the end sets a flag that stays set; the bits returned from then
/// on are arbitrary. Buffer::kPaddingBytes after `bytes` must be readable.
class BitReader {
 public:
  BitReader() = default;
  explicit BitReader(ByteSpan bytes) : bytes_(bytes.data()), end_(bytes.size() * 8) {}

  const uint8_t* get_bytes() const { return bytes_; }
  /// Never beyond get_end_position().
  size_t get_position() const { return position_; }
  size_t get_end_position() const { return end_; }
  size_t get_remaining_bit_count() const { return end_ - position_; }
  void set_position(size_t position) {
    has_failed_ |= position > end_;
    position_ = std::min(position, end_);
  }

  /// `bit_count` is below 64.
  uint64_t read_bits(unsigned bit_count) {
    const uint64_t bits = load_bits(bytes_, position_) & get_low_mask(bit_count);
    set_position(position_ + bit_count);
    return bits;
  }

  uint32_t read_gamma() {
    const unsigned low_count = std::countr_zero(load_bits(bytes_, position_) | uint64_t{1} << 32);
    set_position(position_ + low_count + 1);
    return static_cast<uint32_t>((uint64_t{1} << low_count | read_bits(low_count)) - 1);
  }

  void set_failed() { has_failed_ = true; }
  bool has_failed() const { return has_failed_; }

 private:
  const uint8_t* bytes_ = nullptr;
  size_t position_ = 0;
  size_t end_ = 0;
  bool has_failed_ = false;
};

}  // namespace fidelis::codec
