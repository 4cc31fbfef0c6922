#pragma once

#include "codec/typed_value.h"

namespace fidelis::codec {

/// Stands for a count above INT8_MAX.
inline constexpr int8_t kExcessiveAlternateCount = INT8_MIN;

/// Returns what TileReader::decode_alternate_counts() writes for the GT value `cell`.
int8_t count_cell_alternates(const TypedValue& cell);

}  // namespace fidelis::codec
