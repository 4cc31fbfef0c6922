#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace fidelis::cell_deflate {

inline constexpr size_t kMinMatchBytes = 3;
inline constexpr size_t kMaxMatchBytes = 258;
inline constexpr size_t kMaxDistance = 32768;
/// As a `cell_size`, stands for the tab-separated cells of VCF text.
inline constexpr size_t kTextCellSize = SIZE_MAX;
/// This many initialized bytes must follow the input of find_cell_matches().
inline constexpr size_t kInputPaddingBytes = 32;

/// The bytes at `offset` repeat those that are `distance` before them.
struct Match {
  uint16_t offset;
  uint16_t length;
  uint16_t distance;
};

/// Searches `cells`, of less than 64 KiB, for repeated cells of `cell_size` bytes. Writes disjoint
/// matches in ascending order, at most one per kMinMatchBytes, and returns their end. With cells
/// of 3 to 8 bytes, each gap between them has whole cells.
Match* find_cell_matches(ByteSpan cells, size_t cell_size, Match* matches);

}  // namespace fidelis::cell_deflate
