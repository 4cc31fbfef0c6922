#pragma once

#include <span>

#include "base/bytes.h"

/// Integers of a fixed width of 0 to 32 bits. Whole blocks of 256 values are interleaved over 8
/// lanes, so that they are packed and unpacked by vector shifts; the rest is a plain bit stream.
namespace fidelis::packed_sites {

constexpr size_t get_packed_size(size_t count, uint32_t width_bits) {
  return ((count * width_bits) + 7) / 8;
}

/// Appends the low `width_bits` of each value.
void append_packed_bits(Bytes& output, std::span<const uint32_t> values, uint32_t width_bits);

/// Sets each of `values` to its bits plus `addend`. `packed` has get_packed_size() bytes.
void unpack_bits(ByteSpan packed, uint32_t width_bits, uint32_t addend, std::span<uint32_t> values);

}  // namespace fidelis::packed_sites
