#pragma once

#include <span>

#include "codec/entropy/bit_stream.h"
#include "codec/simd/plane.h"

/// A Rice array holds every value's quotient in unary, then every value's `low_bit_count` low
/// bits. Separating the two removes the dependency of each code's position on the previous code.
namespace fidelis::codec {

void write_rice_array(std::span<const uint32_t> values, unsigned low_bit_count, BitWriter& writer);

/// Fills `values`, and may overwrite 128 elements after them. `low_bit_count` is below 32.
void read_rice_array(BitReader& reader, unsigned low_bit_count, std::span<uint32_t> values);

/// Writes the gaps between ascending `positions` as a Rice array, and overwrites `positions`.
void write_rice_positions(std::span<uint32_t> positions, unsigned low_bit_count, BitWriter& writer);

/// As read_rice_array(). All positions are below `limit`, which is positive, even for corrupt bits.
/// Returns whether `reader` is still valid.
bool read_rice_positions(BitReader& reader, unsigned low_bit_count, size_t limit,
                         std::span<uint32_t> positions);

struct PositionList {
  Plane<uint32_t> positions;
  size_t count = 0;
};

/// Reads a count in the gamma code, then read_rice_positions(). The list is empty after a failure.
PositionList read_position_list(BitReader& reader, unsigned low_bit_count, size_t limit);

/// Returns the best `low_bit_count` for `count` geometrically distributed values that sum to `sum`.
inline unsigned choose_rice_parameter(uint64_t sum, uint64_t count) {
  return std::min<unsigned>(std::bit_width((sum + count / 2) * 16 / (count * 33)), 31);
}

/// As choose_rice_parameter(), for the gaps between `count` positions below `limit`.
inline unsigned choose_gap_parameter(uint64_t limit, uint64_t count) {
  return choose_rice_parameter(limit - count, count);
}

}  // namespace fidelis::codec
