#pragma once

#include "formats/vcf/output_buffer.h"

namespace fidelis {

/// Up to twice as fast as the level 6 of bgzip, for 2 to 8% more bytes (journal/bgzf.md).
inline constexpr int kDefaultCompressionLevel = 4;

/// Returns `input` as whole BGZF blocks, so results can be concatenated. `level` is from 0 to 9.
/// Equal arguments give equal bytes, which ISA-L's faster igzip does not. Thread-safe.
OutputBuffer compress_bgzf(const OutputBuffer& input, int level);

/// As compress_bgzf() for whole, valid BCF records, with the encoder that suits their samples and
/// fields. Thread-safe.
OutputBuffer compress_bcf_records(const OutputBuffer& records);
/// The same for whole lines of VCF.
OutputBuffer compress_vcf_records(const OutputBuffer& records);

/// The same for the header of VCF or BCF, which may be mostly sample names.
OutputBuffer compress_header(const OutputBuffer& header);

/// Returns the empty block that marks a BGZF file as complete.
ByteSpan get_bgzf_eof_block();

}  // namespace fidelis
