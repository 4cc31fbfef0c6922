#pragma once

#include <filesystem>

#include "base/digest.h"
#include "base/files.h"
#include "codec/byte_source.h"

namespace fidelis {

/// Follows the name of a file that is being written.
inline constexpr std::string_view kTemporarySuffix = ".tmp";

/// A write-once file with a known size and digest. Every error names `path`.
/// Reading fails with kNotFound for a missing file, and kCorruption for another size or digest.
struct BackupFile {
  /// Reads no content.
  Status check_size() const;
  /// Reads the content in bounded memory.
  Status verify_content() const;
  /// The same, and returns the open file.
  Result<ByteSource> open_verified_content() const;
  Result<Buffer> load_content() const;

  /// Whether the file has its content. It is synced first, since its writer may have been killed.
  Result<bool> adopt_content() const;
  /// Writes, syncs, closes and reads back the file. An existing one stays until that has succeeded.
  /// The caller syncs the directory.
  Status store_content(ByteSpan content) const;
  /// The same through a temporary file, so that `path` is never incomplete.
  Status replace_content(ByteSpan content) const;

  std::filesystem::path path;
  uint64_t size_bytes = 0;
  Digest digest;
};

/// Takes the result of reading a BackupFile. Returns any other error than a missing or damaged
/// file. It may be transient, so that file must be neither replaced nor dropped.
template <typename T>
Result<bool> is_file_intact(const Result<T>& read) {
  if (read || read.has_code(ErrorCode::kNotFound) || read.has_code(ErrorCode::kCorruption))
    return read.is_ok();
  return read.get_error();
}

}  // namespace fidelis
