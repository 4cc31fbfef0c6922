#pragma once

#include <cstddef>
#include <cstdint>

namespace fidelis::codec {

/// Sets `destination[column * destination_pitch + row]` to `source[row * source_pitch + column]`.
/// Both counts are rounded up to a multiple of 16, and both arrays must be that large.
/// `T` is uint8_t or int16_t.
template <typename T>
void transpose_plane(const T* source, size_t source_pitch, size_t row_count, size_t column_count,
                     T* destination, size_t destination_pitch);

/// As transpose_plane(), for a destination that is read much later: it bypasses the caches, which
/// saves reading each line before it is written. `destination` and its pitch are whole cache lines,
/// and each of its rows is filled with arbitrary values up to the end of a line.
template <typename T>
void stream_transposed_plane(const T* source, size_t source_pitch, size_t row_count,
                             size_t column_count, T* destination, size_t destination_pitch);

/// Orders the stores of this thread's stream_transposed_plane() before its later ones.
void finish_streamed_stores();

}  // namespace fidelis::codec
