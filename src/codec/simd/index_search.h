#pragma once

#include <span>

#include "codec/simd/plane.h"

namespace fidelis::codec {

enum class ValueMatch : uint8_t { kEqual, kNotEqual };

/// Writes to `storage`, which has room for all, the indexes of the `elements` that are, or are not,
/// `value`. Returns them. `elements` are part of a Plane.
std::span<const uint32_t> list_indexes(std::span<const int32_t> elements, ValueMatch match,
                                       int32_t value, const Plane<uint32_t>& storage);
std::span<const uint32_t> list_indexes(std::span<const int16_t> elements, ValueMatch match,
                                       int16_t value, const Plane<uint32_t>& storage);

}  // namespace fidelis::codec
