#pragma once

#include <array>
#include <vector>

#include "codec/byte_column.h"

namespace fidelis {

/// Consecutive rows of a ColumnJoiner, each followed by kCopySizeBytes of padding.
struct JoinedRows {
  static constexpr size_t kMaxOverwriteBytes = 256;
  static constexpr size_t kStepBytes = 32;

  const uint8_t* bytes;
  const uint32_t* offsets;
  /// Covers every row, or is 0 if that would exceed kMaxOverwriteBytes.
  size_t copy_size_bytes;

  ByteSpan get_row(size_t index) const {
    return {bytes + offsets[index], offsets[index + 1] - offsets[index] - kCopySizeBytes};
  }
  /// Returns the end of the row. May overwrite kMaxOverwriteBytes at `output`.
  [[gnu::always_inline]] uint8_t* write_row(size_t index, uint8_t* output) const {
    const ByteSpan row = get_row(index);
    if (copy_size_bytes == 0) [[unlikely]]
      std::memcpy(output, row.data(), row.size());
#pragma clang loop vectorize(disable) unroll(disable)
    for (size_t offset = 0; offset < copy_size_bytes; offset += kStepBytes)
      __builtin_memcpy_inline(output + offset, row.data() + offset, kStepBytes);
    return output + row.size();
  }
};

/// Concatenates the values that several columns have for each row. It copies one column at a time:
/// the columns of a page are equally aligned, so reading 16 of them row by row overflows a set of
/// the first-level cache.
class ColumnJoiner {
 public:
  static constexpr size_t kTileRowCount = 128;

  /// `column` must outlive the joiner.
  void add_column(const ByteColumn& column);

  /// Of all rows.
  size_t get_size_bytes() const { return size_bytes_; }
  size_t measure_row(size_t row_index) const;

  /// Joins 1 to kTileRowCount rows. The result is valid until the next call.
  JoinedRows join_tile(size_t first_row, size_t row_count);
  /// Returns all `row_count` rows.
  ByteColumn join_rows(size_t row_count);

 private:
  struct Source {
    PaddedColumn column;
    /// Of its values in the latest tile.
    uint32_t min_size_bytes = 0;
    uint32_t max_size_bytes = 0;
  };

  /// Sets `offsets_` and the sizes of the sources, and returns the size of the longest row.
  uint32_t measure_tile(size_t first_row, size_t row_count);

  std::vector<Source> sources_;
  size_t size_bytes_ = 0;
  std::array<uint32_t, kTileRowCount + 1> offsets_{};
  Buffer tile_;
};

}  // namespace fidelis
