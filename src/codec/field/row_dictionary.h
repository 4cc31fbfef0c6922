#pragma once

#include <vector>

#include "base/bytes.h"
#include "codec/simd/plane.h"

namespace fidelis::codec {

/// The symbols of opaque cells. Dictionary entry `n` above 0 is `kLiteralSymbol + n`.
constexpr int16_t kFirstEntrySymbol = 0;
constexpr int16_t kRepeatSymbol = 1;
constexpr int16_t kLiteralSymbol = 2;
constexpr size_t kMaxRowEntryCount = 255;
constexpr size_t kMaxSharedEntryCount = 16383;
/// Of all entries of a block.
constexpr size_t kMaxEntryByteCount = size_t{1} << 22;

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

/// Trimmed cells that occur more than once, the most frequent first.
using Dictionary = std::vector<ByteSpan>;

/// Writes each cell's symbol, and returns one dictionary per row or, if that is smaller, a single
/// one for all rows. `symbols` is a plane of `grid`.
std::vector<Dictionary> build_dictionaries(const Grid& grid, std::span<const OpaqueRow> rows,
                                           int16_t* symbols);

}  // namespace fidelis::codec
