#include "base/compression.h"

#include <zstd.h>

#include <memory>

namespace fidelis {

Bytes compress_zstd(ByteSpan input, int level) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  Bytes frame(ZSTD_compressBound(input.size()));
  const size_t size_bytes = ZSTD_compressCCtx(context.get(), frame.data(), frame.size(),
                                              input.data(), input.size(), level);
  FIDELIS_CHECK(!ZSTD_isError(size_bytes));
  frame.resize(size_bytes);
  return frame;
}

Result<Buffer> decompress_zstd(ByteSpan frame, size_t max_size_bytes) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  const uint64_t size_bytes = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size_bytes >= ZSTD_CONTENTSIZE_ERROR || size_bytes > max_size_bytes) {
    return make_error(ErrorCode::kCorruption,
                      "invalid zstd frame header: content_size_bytes={} max_size_bytes={}",
                      size_bytes, max_size_bytes);
  }
  Buffer content = Buffer::allocate(size_bytes);
  const size_t result = ZSTD_decompressDCtx(context.get(), content.data(), content.size(),
                                            frame.data(), frame.size());
  if (result != size_bytes) {
    return make_error(ErrorCode::kCorruption, "invalid zstd frame: {}", ZSTD_getErrorName(result));
  }
  return content;
}

}  // namespace fidelis
