#pragma once

#include "base/bytes.h"
#include "base/result.h"

namespace fidelis {

/// Returns one zstd frame. The bytes depend on the zstd version, so nothing that must be
/// re-encoded byte for byte may use this.
Bytes compress_zstd(ByteSpan input, int level = 3);

/// Returns one zstd frame without matches, so only Huffman coding. Where bytes are independent
/// draws, it is smaller than compress_zstd()'s and decodes 2 to 3 times as fast.
Bytes compress_zstd_literals(ByteSpan input);

/// Errors: kCorruption when `frame` is invalid or its content exceeds `max_size_bytes`.
Result<Buffer> decompress_zstd(ByteSpan frame, size_t max_size_bytes);

/// The two steps of decompress_zstd(), for a caller with memory of its own.
Result<size_t> read_zstd_content_size(ByteSpan frame, size_t max_size_bytes);
Status decompress_zstd_into(ByteSpan frame, MutableByteSpan content);

}  // namespace fidelis
