#include "codec/simd/transpose.h"

#include "codec/simd/highway_targets.h"
// Highway must follow its configuration.
#include <hwy/highway.h>

#include <algorithm>

namespace fidelis::codec {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

/// Transposes a square of one 128-bit vector per row: log2(rows) rounds of perfect shuffles.
template <typename T>
HWY_ATTR HWY_INLINE void transpose_square(const T* source, size_t source_pitch, T* destination,
                                          size_t destination_pitch) {
  constexpr size_t kSize = 16 / sizeof(T);
  const hn::Full128<T> tag;
  hn::Vec<decltype(tag)> rows[kSize];
  for (size_t row = 0; row < kSize; ++row) rows[row] = hn::LoadU(tag, source + row * source_pitch);
#pragma unroll
  for (size_t round = 1; round < kSize; round *= 2) {
    hn::Vec<decltype(tag)> shuffled[kSize];
#pragma unroll
    for (size_t row = 0; row < kSize / 2; ++row) {
      shuffled[2 * row] = hn::InterleaveLower(tag, rows[row], rows[row + kSize / 2]);
      shuffled[2 * row + 1] = hn::InterleaveUpper(tag, rows[row], rows[row + kSize / 2]);
    }
#pragma unroll
    for (size_t row = 0; row < kSize; ++row) rows[row] = shuffled[row];
  }
  for (size_t row = 0; row < kSize; ++row) {
    hn::StoreU(rows[row], tag, destination + row * destination_pitch);
  }
}

}  // namespace

template <typename T>
HWY_ATTR void transpose_plane(const T* source, size_t source_pitch, size_t row_count,
                              size_t column_count, T* destination, size_t destination_pitch) {
  constexpr size_t kSize = 16 / sizeof(T);
  // A strip of rows fills whole cache lines of the destination.
  constexpr size_t kStripRowCount = 64 / sizeof(T);
  for (size_t first_row = 0; first_row < row_count; first_row += kStripRowCount) {
    const size_t end_row = std::min(row_count, first_row + kStripRowCount);
    for (size_t column = 0; column < column_count; column += kSize) {
      for (size_t row = first_row; row < end_row; row += kSize) {
        transpose_square(source + row * source_pitch + column, source_pitch,
                         destination + column * destination_pitch + row, destination_pitch);
      }
    }
  }
}

template void transpose_plane(const uint8_t*, size_t, size_t, size_t, uint8_t*, size_t);
template void transpose_plane(const int16_t*, size_t, size_t, size_t, int16_t*, size_t);

}  // namespace fidelis::codec
