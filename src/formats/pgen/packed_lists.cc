#include "formats/pgen/packed_lists.h"

#include <algorithm>
#include <array>
#include <bit>

namespace fidelis::pgen {
namespace {

constexpr size_t kMaxGapBytes = 5;

/// Writes a varint, and may overwrite one more byte. Returns its end.
uint8_t* write_gap(uint32_t gap, uint8_t* output) {
  for (; gap >= 1U << 14; gap >>= 7) [[unlikely]] {
    *output++ = gap | 0x80;
  }
  // Whether a gap takes one byte or two is unpredictable.
  const uint32_t has_second_byte = gap >= 0x80 ? 1 : 0;
  store_unaligned<uint16_t>(output, (gap & 0x7f) | (has_second_byte << 7) | (gap >> 7 << 8));
  return output + 1 + has_second_byte;
}

}  // namespace

void append_difflist(std::span<const uint32_t> sample_indexes, ByteSpan packed_categories,
                     size_t sample_count, Bytes& output) {
  constexpr size_t kGroupLength = 64;
  const size_t length = sample_indexes.size();
  append_varint(output, length);
  if (length == 0) return;
  for (size_t first = 0; first < length; first += kGroupLength)
    append_sized_integer(sample_indexes[first], get_integer_size(sample_count), output);
  const size_t group_sizes_offset = output.size();
  output.resize(output.size() + ((length - 1) / kGroupLength));
  append_bytes(output, packed_categories);
  for (size_t first = 0; first < length; first += kGroupLength) {
    std::array<uint8_t, (kGroupLength * kMaxGapBytes) + 1> gaps;
    uint8_t* gaps_end = gaps.data();
    const size_t end = std::min(first + kGroupLength, length);
    for (size_t index = first + 1; index < end; ++index)
      gaps_end = write_gap(sample_indexes[index] - sample_indexes[index - 1], gaps_end);
    append_bytes(output, {gaps.data(), gaps_end});
    if (end == length) break;
    output[group_sizes_offset + (first / kGroupLength)] =
        gaps_end - gaps.data() - (kGroupLength - 1);
  }
}

size_t get_integer_size(uint64_t value) { return (std::bit_width(value | 1) + 7) / 8; }

void append_sized_integer(uint64_t value, size_t size_bytes, Bytes& output) {
  for (size_t index = 0; index < size_bytes; ++index) output.push_back(value >> (8 * index));
}

}  // namespace fidelis::pgen
