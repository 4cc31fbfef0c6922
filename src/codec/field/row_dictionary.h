#pragma once

#include <vector>

#include "base/bytes.h"

namespace fidelis::codec {

/// The symbols of opaque cells. Dictionary entry `n` above 0 is `kLiteralSymbol + n`.
constexpr int16_t kFirstEntrySymbol = 0;
constexpr int16_t kRepeatSymbol = 1;
constexpr int16_t kLiteralSymbol = 2;
constexpr size_t kMaxEntryCount = 255;

struct OpaqueRow {
  const uint8_t* cells = nullptr;
  size_t cell_size = 0;

  ByteSpan get_cell(size_t sample) const { return {cells + sample * cell_size, cell_size}; }
};

/// Trailing zero bytes are implied everywhere, so strings compare equal across rows.
inline ByteSpan trim_cell(ByteSpan cell) {
  while (!cell.empty() && cell.back() == 0) cell = cell.first(cell.size() - 1);
  return cell;
}

struct RowDictionary {
  /// Trimmed cells that occur more than once, the most frequent first.
  std::vector<ByteSpan> entries;
  /// Describes the most frequent kind of symbol and its share.
  int32_t context = 0;
};

/// Chooses the dictionary of `row` and writes each cell's symbol. `previous_row` may be empty.
RowDictionary build_row_dictionary(const OpaqueRow& row, const OpaqueRow& previous_row,
                                   uint32_t sample_count, int16_t* symbols);

}  // namespace fidelis::codec
