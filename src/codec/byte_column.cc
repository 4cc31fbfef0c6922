#include "codec/byte_column.h"

#include <algorithm>

namespace fidelis {

void ByteColumn::append_values(const ByteColumn& source, size_t first_index, size_t count) {
  if (source.get_value_count() == 0) return;
  const auto added = std::span(source.offsets).subspan(first_index, count + 1);
  const uint32_t shift = offsets.back() - added.front();
  const size_t padded_size_bytes = size_t{added.back() + shift} + kCopySizeBytes;
  if (bytes.capacity() < padded_size_bytes)
    bytes.reserve(std::max(padded_size_bytes, 2 * bytes.size()));
  bytes.insert(bytes.end(), source.bytes.begin() + added.front(),
               source.bytes.begin() + added.back());
  offsets.insert(offsets.end(), added.begin() + 1, added.end());
  for (uint32_t& offset : std::span(offsets).last(count)) offset += shift;
}

ByteColumn ByteColumn::gather_values(std::span<const uint32_t> indexes) const {
  if (get_value_count() == 0) return {};
  size_t size_bytes = 0;
  for (const uint32_t index : indexes) size_bytes += offsets[index + 1] - offsets[index];
  return build_byte_column(indexes.size(), size_bytes, [&](size_t index, uint8_t* output) {
    const ByteSpan value = get_value(indexes[index]);
    return offsets[indexes[index]] + kCopySizeBytes <= bytes.size()
               ? copy_padded(value.data(), value.size(), output)
               : std::ranges::copy(value, output).out;
  });
}

PaddedColumn::PaddedColumn(const ByteColumn& column)
    : offsets(column.offsets.data()), bytes(column.bytes.data()) {
  static_assert(kCopySizeBytes <= Buffer::kPaddingBytes);
  if (column.bytes.capacity() >= column.bytes.size() + kCopySizeBytes) return;
  copy = Buffer::copy_from(column.bytes);
  bytes = copy.data();
}

}  // namespace fidelis
