#include "formats/pgen/packed_lists.h"

#include <algorithm>
#include <bit>

#include "base/byte_io.h"

namespace fidelis::pgen {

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
    const size_t group_offset = output.size();
    const size_t end = std::min(first + kGroupLength, length);
    for (size_t index = first + 1; index < end; ++index)
      append_varint(output, sample_indexes[index] - sample_indexes[index - 1]);
    if (end == length) break;
    output[group_sizes_offset + (first / kGroupLength)] =
        output.size() - group_offset - (kGroupLength - 1);
  }
}

size_t get_integer_size(uint64_t value) { return (std::bit_width(value | 1) + 7) / 8; }

void append_sized_integer(uint64_t value, size_t size_bytes, Bytes& output) {
  for (size_t index = 0; index < size_bytes; ++index) output.push_back(value >> (8 * index));
}

}  // namespace fidelis::pgen
