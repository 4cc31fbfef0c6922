#pragma once

#include <functional>

#include "codec/chunk/chunk_header.h"
#include "codec/field/plane_coder.h"

namespace fidelis::codec {

/// Passes one field of one block to a coder.
using FieldEncoder = std::function<void(PlaneCoder&)>;

/// Calls `visit(field_index, encode)` for each block of the `site_count` sites of `cells` from
/// `first_site` on, and each field of `header`, in that order. `visit` calls `encode` once. The
/// sites begin at a multiple of `header.first_field_site_count` in the tile.
void visit_field_encoders(const ChunkHeader& header, const CellBlock& cells, uint32_t first_site,
                          uint32_t site_count,
                          const std::function<void(size_t, const FieldEncoder&)>& visit);

}  // namespace fidelis::codec
