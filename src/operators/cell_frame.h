#pragma once

#include <span>

#include "base/result.h"
#include "codec/cell_block.h"

/// The wire form of a few decoded cells, which needs neither the tile's index nor its models.
///
/// A frame is zstd frames, each after its size as a varint. Their content is the allele count of
/// each site, then each field's shapes, then each field's byte planes: plane j has byte j of every
/// cell that is longer than j bytes, by site and sample. The counts and the shapes (value count
/// times 8, plus the type) are varints.
namespace fidelis {

/// Returns the frame of `site_count` sites of `cells`, from `first_site` on.
Bytes encode_cell_frame(const CellBlock& cells, uint32_t first_site, uint32_t site_count);

/// Errors: kCorruption when `frame` does not have these dimensions.
Result<CellBlock> decode_cell_frame(ByteSpan frame, uint32_t site_count, uint32_t sample_count,
                                    std::span<const FieldId> field_ids);

}  // namespace fidelis
