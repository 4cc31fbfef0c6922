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

}  // namespace fidelis::codec
