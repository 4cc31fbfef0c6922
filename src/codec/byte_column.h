#pragma once

#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

#include "base/bytes.h"

namespace fidelis {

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

/// Returns the elements at `indexes`, or none if `source` has none.
template <typename T>
std::vector<T> gather_values(const std::vector<T>& source, std::span<const uint32_t> indexes) {
  if (source.empty()) return {};
  std::vector<T> values(indexes.size());
  for (size_t index = 0; index < values.size(); ++index) values[index] = source[indexes[index]];
  return values;
}

/// One byte string per site, stored back to back.
struct ByteColumn {
  /// Value i is bytes[offsets[i], offsets[i + 1]).
  std::vector<uint32_t> offsets = {0};
  /// With a spare capacity of kCopySizeBytes, PaddedColumn needs no copy.
  Bytes bytes;

  size_t get_value_count() const { return offsets.size() - 1; }
  ByteSpan get_value(size_t site_index) const {
    return {bytes.data() + offsets[site_index], bytes.data() + offsets[site_index + 1]};
  }
  bool has_value(size_t site_index) const { return offsets[site_index] != offsets[site_index + 1]; }
  /// Ends a value that consists of the bytes appended to `bytes` since the previous value.
  void finish_value() { offsets.push_back(static_cast<uint32_t>(bytes.size())); }
  void append_value(ByteSpan value) {
    bytes.insert(bytes.end(), value.begin(), value.end());
    finish_value();
  }
  /// Appends values [first_index, first_index + count) of `source`, unless that has no values.
  void append_values(const ByteColumn& source, size_t first_index, size_t count);
  /// Returns the values at `indexes`, or none if the column has none.
  ByteColumn gather_values(std::span<const uint32_t> indexes) const;
  size_t get_memory_size() const {
    return (offsets.capacity() * sizeof(uint32_t)) + bytes.capacity();
  }
  bool operator==(const ByteColumn&) const = default;
};

/// Returns a column of `value_count` values, which take at most `max_size_bytes` together.
/// `write_value(index, output)` writes one and returns its end, and may overwrite kCopySizeBytes.
template <typename Writer>
[[gnu::always_inline]] inline ByteColumn build_byte_column(size_t value_count,
                                                           size_t max_size_bytes,
                                                           Writer write_value) {
  ByteColumn column{std::vector<uint32_t>(value_count + 1), Bytes(max_size_bytes + kCopySizeBytes)};
  uint8_t* const start = column.bytes.data();
  uint32_t* const offsets = column.offsets.data();
  uint8_t* end = start;
  for (size_t index = 0; index < value_count; ++index) {
    end = write_value(index, end);
    offsets[index + 1] = static_cast<uint32_t>(end - start);
  }
  column.bytes.resize(end - start);
  return column;
}

/// The addresses of a column's values, after each of which kCopySizeBytes are readable.
struct PaddedColumn {
  /// `column` must outlive this object.
  explicit PaddedColumn(const ByteColumn& column);

  const uint32_t* offsets;
  const uint8_t* bytes;
  /// Empty if the column has the spare capacity.
  Buffer copy;
};

}  // namespace fidelis
