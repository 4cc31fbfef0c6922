#pragma once

#include "base/bytes.h"
#include "base/result.h"

namespace fidelis {

/// Returns one zstd frame. The bytes depend on the zstd version, so nothing that must be
/// re-encoded byte for byte may use this.
Bytes compress_zstd(ByteSpan input, int level = 3);

/// Errors: kCorruption when `frame` is invalid or its content exceeds `max_size_bytes`.
Result<Buffer> decompress_zstd(ByteSpan frame, size_t max_size_bytes);

}  // namespace fidelis
