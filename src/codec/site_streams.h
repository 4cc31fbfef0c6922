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

/// A list of byte strings in which equal ones share an entry.
struct DictionaryColumn {
  /// `entries.bytes` ends with kCopySizeBytes of padding.
  ByteColumn entries;
  std::vector<uint32_t> entry_indexes;
  /// The sum of the sizes of all values.
  size_t size_bytes = 0;

  static constexpr size_t kCopySizeBytes = 16;

  /// Copies value `index` and returns the address after it. It may write up to kCopySizeBytes
  /// more, because a copy of constant size is several times faster.
  uint8_t* copy_value(size_t index, uint8_t* destination) const {
    const ByteSpan value = entries.get_value(entry_indexes[index]);
    if (value.size() <= kCopySizeBytes) [[likely]] {
      std::memcpy(destination, value.data(), kCopySizeBytes);
    } else {
      std::memcpy(destination, value.data(), value.size());
    }
    return destination + value.size();
  }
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
