#pragma once

#include "formats/vcf/output_buffer.h"

namespace fidelis {

/// The default of bgzip and bcftools.
inline constexpr int kDefaultCompressionLevel = 6;

/// Returns `input` as whole BGZF blocks, so results can be concatenated. `level` is from 0 to 9.
/// Thread-safe.
OutputBuffer compress_bgzf(const OutputBuffer& input, int level);

/// Returns the empty block that marks a BGZF file as complete.
ByteSpan get_bgzf_eof_block();

}  // namespace fidelis
