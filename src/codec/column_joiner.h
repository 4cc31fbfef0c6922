#pragma once

#include <array>
#include <vector>

#include "codec/byte_column.h"

namespace fidelis {

/// Consecutive rows of a ColumnJoiner, each followed by ColumnJoiner::kMinGapBytes of padding.
struct JoinedRows {
  const uint8_t* bytes;
  const uint32_t* starts;
  const uint32_t* ends;

  ByteSpan get_row(size_t index) const { return {bytes + starts[index], bytes + ends[index]}; }
};

/// Concatenates the values that several columns have for each row. It copies a tile of rows one
/// column at a time, with copies of a constant size, so it has no branch per value.
class ColumnJoiner {
 public:
  static constexpr size_t kTileRowCount = 128;
  /// So many bytes after a row may be overwritten.
  static constexpr uint32_t kMinGapBytes = 32;

  /// Row i has value `entry_indexes[i]` of `column`, or value i if there are no indexes. Both must
  /// outlive the joiner.
  void add_column(const ByteColumn& column, std::span<const uint32_t> entry_indexes = {});

  /// Of all rows.
  size_t get_size_bytes() const { return size_bytes_; }
  size_t measure_row(size_t row_index) const;

  /// Writes 1 to kTileRowCount rows from `output` on, and leaves gaps between them: those before
  /// row `first_row + i` take `gap_sums[i]` bytes together. The result is valid until the next
  /// call.
  JoinedRows write_tile(size_t first_row, std::span<const uint32_t> gap_sums, uint8_t* output);
  /// The same, into memory of the joiner.
  JoinedRows join_tile(size_t first_row, size_t row_count);
  /// Returns all `row_count` rows.
  ByteColumn join_rows(size_t row_count);

 private:
  struct Source {
    PaddedColumn column;
    /// Without the padding.
    size_t column_size_bytes = 0;
    std::span<const uint32_t> entry_indexes;
    /// With entry indexes: element i is the size of the rows before row i.
    std::vector<uint32_t> size_sums;
    /// Of its values in the latest tile.
    uint32_t min_size_bytes = 0;
    uint32_t max_size_bytes = 0;

    const uint32_t* get_size_sums() const {
      return size_sums.empty() ? column.offsets : size_sums.data();
    }
    /// Whether the values of the tile have one size, lie back to back, and fit a word.
    bool has_word_values() const {
      return entry_indexes.empty() && min_size_bytes == max_size_bytes &&
             max_size_bytes <= sizeof(uint64_t);
    }
  };

  /// Sets `starts_` and the sizes of the sources.
  void measure_tile(size_t first_row, std::span<const uint32_t> gap_sums);
  /// These copy values to `output` + `ends_`, and advance `ends_`.
  void scatter_words(std::span<const Source> sources, size_t first_row, size_t row_count,
                     uint8_t* output);
  void scatter_values(const Source& source, size_t first_row, size_t row_count, uint8_t* output);

  std::vector<Source> sources_;
  size_t size_bytes_ = 0;
  alignas(64) std::array<uint32_t, kTileRowCount> starts_{};
  alignas(64) std::array<uint32_t, kTileRowCount> ends_{};
  Buffer tile_;
};

}  // namespace fidelis
