#pragma once

#include <filesystem>

#include "base/digest.h"
#include "base/files.h"
#include "codec/byte_source.h"

namespace fidelis {

/// A write-once file whose name ends with the digest of its content. Every error names `path`.
/// Reading fails with kNotFound for a missing file, and kCorruption for another size or digest.
struct BackupFile {
  /// Reads no content.
  Status check_size() const;
  /// Reads the content in bounded memory.
  Status verify_content() const;
  /// The same, and returns the open file.
  Result<ByteSource> open_verified_content() const;
  Result<Buffer> load_content() const;

  /// Whether the file has its content. It is then synced, since its writer may have been killed.
  bool adopt_content() const;
  /// Creates and syncs the file, in place of an incomplete one. The caller syncs the directory.
  /// An error leaves no file.
  Status store_content(ByteSpan content) const;

  std::filesystem::path path;
  uint64_t size_bytes = 0;
  Digest digest;
};

}  // namespace fidelis
