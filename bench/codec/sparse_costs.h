#pragma once

#include <span>

#include "codec/tile_encoder.h"

namespace fidelis::bench {

/// Builds the sparse chunks of the sample-major `tiles`, and prints their size and speed.
Status print_sparse_costs(const TileSchema& schema, std::span<const ByteSource> tiles,
                          size_t tiles_per_chunk);

}  // namespace fidelis::bench
