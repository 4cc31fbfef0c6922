#pragma once

#include <span>

#include "codec/simd/plane.h"

namespace fidelis::codec {

enum class RowMatch : uint8_t { kEqual, kNotEqual };

/// Writes to `storage`, which has room for all rows, the indexes of the elements of `column` that
/// are, or are not, `value`. Returns them. `column` is part of a Plane.
std::span<const uint32_t> list_rows(std::span<const int32_t> column, RowMatch match, int32_t value,
                                    const Plane<uint32_t>& storage);

}  // namespace fidelis::codec
