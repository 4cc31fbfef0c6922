#pragma once

#include "formats/deflate/block_codes.h"

namespace fidelis::cell_deflate {

/// Writes `tokens`, whose matches are those of find_cell_matches() for `cell_size`, and the end of
/// the block. `codes` are those of build_codes().
void write_tokens(TokenRange tokens, size_t cell_size, const BlockCodes& codes, BitWriter& writer);

}  // namespace fidelis::cell_deflate
