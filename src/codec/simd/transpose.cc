#include "codec/simd/transpose.h"

#include "codec/simd/highway_targets.h"

// NOLINTBEGIN(bugprone-suspicious-include)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/simd/transpose.cc"
#include <hwy/foreach_target.h>
// NOLINTEND(bugprone-suspicious-include)

#include <hwy/cache_control.h>
#include <hwy/highway.h>

#include <algorithm>

#include "codec/simd/plane.h"

HWY_BEFORE_NAMESPACE();
namespace fidelis::codec::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

/// The rows and columns of a square with one 128-bit block per row.
template <typename T>
constexpr size_t kSquareSize = 16 / sizeof(T);

/// Loads one row of each of the squares that lie below each other from `source` on.
template <typename Tag, typename T>
HWY_INLINE hn::Vec<Tag> load_square_rows(Tag tag, const T* source, size_t pitch) {
  if constexpr (hn::MaxLanes(Tag()) == kSquareSize<T>) {
    return hn::LoadU(tag, source);
  } else {
    const hn::Half<Tag> half;
    return hn::Combine(tag, load_square_rows(half, source + hn::MaxLanes(half) * pitch, pitch),
                       load_square_rows(half, source, pitch));
  }
}

/// Transposes one square per block of a vector: log2(kSquareSize) rounds of perfect shuffles.
template <typename Tag, typename T>
HWY_INLINE void transpose_squares(Tag tag, const T* source, size_t source_pitch, T* destination,
                                  size_t destination_pitch) {
  constexpr size_t kSize = kSquareSize<T>;
  hn::Vec<Tag> rows[kSize];
#pragma unroll
  for (size_t row = 0; row < kSize; ++row)
    rows[row] = load_square_rows(tag, source + row * source_pitch, source_pitch);
#pragma unroll
  for (size_t round = 1; round < kSize; round *= 2) {
    hn::Vec<Tag> shuffled[kSize];
#pragma unroll
    for (size_t row = 0; row < kSize / 2; ++row) {
      shuffled[2 * row] = hn::InterleaveLower(tag, rows[row], rows[row + kSize / 2]);
      shuffled[2 * row + 1] = hn::InterleaveUpper(tag, rows[row], rows[row + kSize / 2]);
    }
#pragma unroll
    for (size_t row = 0; row < kSize; ++row) rows[row] = shuffled[row];
  }
#pragma unroll
  for (size_t row = 0; row < kSize; ++row) {
    hn::StoreU(rows[row], tag, destination + row * destination_pitch);
  }
}

/// `row_count` is rounded up to a multiple of the lanes of `tag`.
template <typename Tag, typename T>
HWY_INLINE void transpose_strip(Tag tag, const T* source, size_t source_pitch, size_t row_count,
                                size_t column_count, T* destination, size_t destination_pitch) {
  for (size_t column = 0; column < column_count; column += kSquareSize<T>) {
    for (size_t row = 0; row < row_count; row += hn::MaxLanes(tag)) {
      transpose_squares(tag, source + row * source_pitch + column, source_pitch,
                        destination + column * destination_pitch + row, destination_pitch);
    }
  }
}

template <typename T>
void transpose_rows(const T* source, size_t source_pitch, size_t row_count, size_t column_count,
                    T* destination, size_t destination_pitch) {
  // A strip of rows fills whole cache lines of the destination.
  constexpr size_t kLineLaneCount = 64 / sizeof(T);
  // The hardware does not prefetch short pieces of long rows.
  const bool has_short_pieces = column_count <= 64 && source_pitch > 64;
  size_t row = 0;
  for (; row + kLineLaneCount <= row_count; row += kLineLaneCount) {
    const size_t prefetch_end =
        has_short_pieces ? std::min(row + 2 * kLineLaneCount, row_count) : 0;
    for (size_t next_row = row + kLineLaneCount; next_row < prefetch_end; ++next_row) {
      for (size_t column = 0; column < 64; column += kLineLaneCount)
        __builtin_prefetch(source + next_row * source_pitch + column);
    }
    transpose_strip(hn::CappedTag<T, kLineLaneCount>(), source + row * source_pitch, source_pitch,
                    kLineLaneCount, column_count, destination + row, destination_pitch);
  }
  transpose_strip(hn::Full128<T>(), source + row * source_pitch, source_pitch, row_count - row,
                  column_count, destination + row, destination_pitch);
}

template <typename T>
void stream_rows(const T* source, size_t source_pitch, size_t row_count, size_t column_count,
                 T* destination, size_t destination_pitch) {
  constexpr size_t kLineLaneCount = 64 / sizeof(T);
  constexpr size_t kStepRowCount = 64;
  constexpr size_t kStepColumnCount = 32;
  const hn::CappedTag<T, kLineLaneCount> tag;
  alignas(64) T buffer[kStepColumnCount * kStepRowCount] = {};
  for (size_t row = 0; row < row_count; row += kStepRowCount) {
    const size_t step_row_count = std::min(kStepRowCount, row_count - row);
    const size_t lane_count = round_up(step_row_count, kLineLaneCount);
    for (size_t column = 0; column < column_count; column += kStepColumnCount) {
      const size_t step_column_count = std::min(kStepColumnCount, column_count - column);
      const T* const first = source + row * source_pitch + column;
      if (step_row_count == kStepRowCount) [[likely]] {
        transpose_strip(tag, first, source_pitch, kStepRowCount, step_column_count, buffer,
                        kStepRowCount);
      } else {
        transpose_rows(first, source_pitch, step_row_count, step_column_count, buffer,
                       kStepRowCount);
      }
      for (size_t index = 0; index < step_column_count; ++index) {
        T* output = destination + (column + index) * destination_pitch + row;
        for (size_t lane = 0; lane < lane_count; lane += hn::MaxLanes(tag))
          hn::Stream(hn::Load(tag, buffer + index * kStepRowCount + lane), tag, output + lane);
      }
    }
  }
}

}  // namespace
}  // namespace fidelis::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace fidelis::codec {

template <typename T>
void transpose_plane(const T* source, size_t source_pitch, size_t row_count, size_t column_count,
                     T* destination, size_t destination_pitch) {
  FIDELIS_DISPATCH(transpose_rows<T>)(source, source_pitch, row_count, column_count, destination,
                                      destination_pitch);
}

template <typename T>
void stream_transposed_plane(const T* source, size_t source_pitch, size_t row_count,
                             size_t column_count, T* destination, size_t destination_pitch) {
  FIDELIS_DISPATCH(stream_rows<T>)(source, source_pitch, row_count, column_count, destination,
                                   destination_pitch);
}

void finish_streamed_stores() { hwy::FlushStream(); }

template void stream_transposed_plane(const uint8_t*, size_t, size_t, size_t, uint8_t*, size_t);
template void stream_transposed_plane(const int16_t*, size_t, size_t, size_t, int16_t*, size_t);
template void transpose_plane(const uint8_t*, size_t, size_t, size_t, uint8_t*, size_t);
template void transpose_plane(const int16_t*, size_t, size_t, size_t, int16_t*, size_t);

}  // namespace fidelis::codec
#endif
