#pragma once

#include <algorithm>
#include <bit>
#include <span>
#include <vector>

#include "base/byte_io.h"
#include "base/result.h"
#include "codec/site_block.h"

/// The encodings from which the columns of a site page are built. Each read_ function reverses the
/// append_ function of the same name, and returns kCorruption for invalid bytes.
namespace fidelis {

Error make_site_corruption_error(std::string_view part);

/// A byte string, compressed where that makes it smaller.
void append_stream(Bytes& output, ByteSpan bytes);
Result<Buffer> read_stream(ByteReader& reader, size_t max_size_bytes);
Result<Buffer> read_exact_stream(ByteReader& reader, size_t size_bytes);

/// Unsigned integers as one stream per byte position, up to the highest that is not all zero.
template <typename T>
void append_integers(Bytes& output, const std::vector<T>& values) {
  T all_bits = 0;
  for (const T value : values) all_bits |= value;
  const int plane_count = (std::bit_width(all_bits) + 7) / 8;
  output.push_back(static_cast<uint8_t>(plane_count));
  Bytes plane(values.size());
  for (int shift = 0; shift < plane_count * 8; shift += 8) {
    std::ranges::transform(values, plane.begin(),
                           [shift](T value) { return static_cast<uint8_t>(value >> shift); });
    append_stream(output, plane);
  }
}

template <typename T>
Result<std::vector<T>> read_integers(ByteReader& reader, size_t count) {
  const size_t plane_count = reader.read_fixed<uint8_t>();
  if (reader.has_failed() || plane_count > sizeof(T)) return make_site_corruption_error("integers");
  std::vector<T> values(count);
  for (size_t shift = 0; shift < plane_count * 8; shift += 8) {
    const Buffer plane = FIDELIS_TRY(read_exact_stream(reader, count));
    const uint8_t* __restrict source = plane.data();
    T* __restrict destination = values.data();
    for (size_t index = 0; index < count; ++index) {
      destination[index] |= static_cast<T>(static_cast<T>(source[index]) << shift);
    }
  }
  return values;
}

constexpr size_t kCopySizeBytes = 16;

/// Copies `size_bytes` and returns the address after them. It may read and write up to
/// kCopySizeBytes more, because a copy of constant size is several times faster.
inline uint8_t* copy_padded(const uint8_t* source, size_t size_bytes, uint8_t* destination) {
  if (size_bytes <= kCopySizeBytes) [[likely]] {
    std::memcpy(destination, source, kCopySizeBytes);
  } else {
    std::memcpy(destination, source, size_bytes);
  }
  return destination + size_bytes;
}

/// A list of byte strings in which equal ones share an entry.
struct DictionaryColumn {
  /// `entries.bytes` ends with kCopySizeBytes of padding.
  ByteColumn entries;
  std::vector<uint32_t> entry_indexes;
  /// The sum of the sizes of all values.
  size_t size_bytes = 0;
};

/// Reads a DictionaryColumn's values in order. Its pointers can stay in registers, whereas those
/// of the vectors would be loaded again after each store.
class ValueCursor {
 public:
  explicit ValueCursor(const DictionaryColumn& column)
      : entry_index_(column.entry_indexes.data()),
        offsets_(column.entries.offsets.data()),
        bytes_(column.entries.bytes.data()) {}

  ByteSpan take_value() {
    const uint32_t* offset = offsets_ + *entry_index_++;
    return {bytes_ + offset[0], offset[1] - offset[0]};
  }
  /// As copy_padded().
  uint8_t* copy_value(uint8_t* destination) {
    const ByteSpan value = take_value();
    return copy_padded(value.data(), value.size(), destination);
  }

 private:
  const uint32_t* entry_index_;
  const uint32_t* offsets_;
  const uint8_t* bytes_;
};

/// Byte strings: a code per value, then the repeated values once each, then the others in order.
void append_values(Bytes& output, std::span<const ByteSpan> values);
Result<DictionaryColumn> read_values(ByteReader& reader, size_t count, size_t max_size_bytes);

void append_byte_column(Bytes& output, const ByteColumn& column);
Result<ByteColumn> read_byte_column(ByteReader& reader, size_t site_count);

/// INFO, split into one list of values per key. Errors: kInvalidArgument for a malformed pair.
Status append_info_column(Bytes& output, const InfoColumn& column);
Result<InfoColumn> read_info_column(ByteReader& reader, size_t site_count);

}  // namespace fidelis
