#pragma once

#include "codec/typed_value.h"

namespace fidelis::codec {

/// Returns what TileReader::decode_alternate_counts() writes for the GT value `cell`.
int8_t count_cell_alternates(const TypedValue& cell);

}  // namespace fidelis::codec
