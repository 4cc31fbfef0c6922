#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "base/thread_pool.h"
#include "formats/vcf/input/raw_input.h"

namespace fidelis {

/// The decompressed bytes of a file or pipe. BGZF, gzip and uncompressed input are told apart by
/// their content. Not thread-safe. Errors do not name the input; the caller adds that.
class InputStream {
 public:
  /// "-" is stdin. BGZF blocks are decompressed on `thread_pool`, which must outlive the stream
  /// and must not run its reader.
  static Result<std::unique_ptr<InputStream>> open_input(const std::string& path,
                                                         ThreadPool& thread_pool);
  virtual ~InputStream() = default;

  /// Returns a new buffer with `prefix` followed by about `size_bytes` further bytes, and by none
  /// only at the end of the input. Errors: kInvalidArgument for truncated or damaged input, which
  /// includes BGZF without its EOF block.
  virtual Result<Buffer> read_after(ByteSpan prefix, size_t size_bytes) = 0;

  /// Bytes of the file, before decompression, that read_after() has returned.
  virtual uint64_t get_consumed_bytes() const = 0;
  /// Set for a regular file.
  virtual std::optional<FileVersion> get_file_version() const = 0;
};

}  // namespace fidelis
