#pragma once

#include <span>

#include "base/bytes.h"

/// The vector kernels of the packed site columns. Each may read and write up to 8 elements after
/// its arrays of integers, so these are ScratchArrays.
namespace fidelis::packed_sites {

constexpr size_t get_packed_size(size_t count, uint32_t width_bits) {
  return ((count * width_bits) + 7) / 8;
}

/// Appends the low `width_bits` of each value, from 0 to 32, as a little-endian bit stream.
void append_packed_bits(Bytes& output, std::span<const uint32_t> values, uint32_t width_bits);

/// Sets each of `values` to its bits plus `addend`. `packed` has get_packed_size() bytes.
void unpack_bits(ByteSpan packed, uint32_t width_bits, uint32_t addend, std::span<uint32_t> values);

/// As unpack_bits(), for the values at the ascending `indexes`.
void gather_bits(ByteSpan packed, uint32_t width_bits, uint32_t addend,
                 std::span<const uint32_t> indexes, uint32_t* values);

/// For the k-th set bit i of `bitmap`, adds high_bits[k] << shift to values[i].
void add_high_bits(ByteSpan bitmap, const uint32_t* high_bits, uint32_t shift, uint32_t* values);

/// The inverse: writes the bitmap of the values with a bit from `shift` on, which is below 32, and
/// stores these bits. Returns their number.
size_t split_high_bits(std::span<const uint32_t> values, uint32_t shift, uint8_t* bitmap,
                       uint32_t* high_bits);

/// Replaces a code c > 0 by c - 1, and the zero codes by `first_index`, `first_index` + 1 and so
/// on. Returns the number of zero codes.
uint32_t resolve_codes(std::span<uint32_t> codes, uint32_t first_index);

/// Writes, back to back, the low `size_bytes` of `prefix` | number << `shift` for each of
/// `numbers`. `size_bytes` is from 1 to 8. May overwrite 16 more bytes.
void write_prefixed_numbers(std::span<const uint32_t> numbers, uint64_t prefix, uint32_t shift,
                            size_t size_bytes, uint8_t* output);

}  // namespace fidelis::packed_sites
