#include "base/compression.h"

// For ZSTD_compressSequences(), which the shared library exports too.
#define ZSTD_STATIC_LINKING_ONLY
#include <zstd.h>

#include <algorithm>
#include <memory>

namespace fidelis {
namespace {

/// Calls `compress(context, frame, capacity_bytes)` with this thread's context in its default
/// state.
template <typename Compressor>
Bytes make_frame(size_t input_size_bytes, const Compressor& compress) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  ZSTD_CCtx_reset(context.get(), ZSTD_reset_session_and_parameters);
  Bytes frame(ZSTD_compressBound(input_size_bytes));
  const size_t size_bytes = compress(context.get(), frame.data(), frame.size());
  FIDELIS_CHECK(!ZSTD_isError(size_bytes));
  frame.resize(size_bytes);
  return frame;
}

}  // namespace

Bytes compress_zstd(ByteSpan input, int level) {
  return make_frame(input.size(), [&](ZSTD_CCtx* context, uint8_t* frame, size_t capacity_bytes) {
    return ZSTD_compressCCtx(context, frame, capacity_bytes, input.data(), input.size(), level);
  });
}

Bytes compress_zstd_literals(ByteSpan input) {
  // A sequence without a match ends a block.
  std::vector<ZSTD_Sequence> blocks;
  for (size_t offset = 0; offset < input.size(); offset += ZSTD_BLOCKSIZE_MAX) {
    const size_t size_bytes = std::min<size_t>(input.size() - offset, ZSTD_BLOCKSIZE_MAX);
    blocks.push_back({.litLength = static_cast<unsigned>(size_bytes)});
  }
  return make_frame(input.size(), [&](ZSTD_CCtx* context, uint8_t* frame, size_t capacity_bytes) {
    ZSTD_CCtx_setParameter(context, ZSTD_c_blockDelimiters, ZSTD_sf_explicitBlockDelimiters);
    return ZSTD_compressSequences(context, frame, capacity_bytes, blocks.data(), blocks.size(),
                                  input.data(), input.size());
  });
}

Result<size_t> read_zstd_content_size(ByteSpan frame, size_t max_size_bytes) {
  const uint64_t size_bytes = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size_bytes >= ZSTD_CONTENTSIZE_ERROR || size_bytes > max_size_bytes) {
    return make_error(ErrorCode::kCorruption,
                      "invalid zstd frame header: content_size_bytes={} max_size_bytes={}",
                      size_bytes, max_size_bytes);
  }
  return size_bytes;
}

Status decompress_zstd_into(ByteSpan frame, MutableByteSpan content) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  const size_t result = ZSTD_decompressDCtx(context.get(), content.data(), content.size(),
                                            frame.data(), frame.size());
  if (result == content.size()) return {};
  return make_error(ErrorCode::kCorruption, "invalid zstd frame: {}", ZSTD_getErrorName(result));
}

Result<Buffer> decompress_zstd(ByteSpan frame, size_t max_size_bytes) {
  Buffer content = Buffer::allocate(FIDELIS_TRY(read_zstd_content_size(frame, max_size_bytes)));
  FIDELIS_TRY(decompress_zstd_into(frame, content.get_span()));
  return content;
}

}  // namespace fidelis
