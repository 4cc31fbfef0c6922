#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

#include "base/bytes.h"
#include "base/result.h"

namespace fidelis {

/// Describes the current errno: ENOENT is kNotFound; ENOSPC, EDQUOT, EMFILE, ENFILE and ENOMEM
/// are kResourceExhausted; the others are kIoError.
Error make_errno_error(std::string_view operation, const std::filesystem::path& path);

/// An open file. Reads and writes transfer all of the bytes or fail.
class File {
 public:
  /// `flags` and `mode` are those of open(2); O_CLOEXEC is added.
  static Result<File> open_path(const std::filesystem::path& path, int flags, int mode = 0600);
  /// Creates a file without a name in `directory`; it disappears when it is closed.
  static Result<File> create_temporary(const std::filesystem::path& directory);

  File(File&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)), path_(std::move(other.path_)) {}
  File& operator=(File&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    std::swap(path_, other.path_);
    return *this;
  }
  ~File();

  /// Errors: kCorruption when the file ends before `destination` is full.
  Status read_at(uint64_t offset, MutableByteSpan destination) const;
  Status write_at(uint64_t offset, ByteSpan bytes) const;
  /// After an error the written bytes may be lost even if a later call succeeds: do not retry.
  Status sync_to_disk() const;
  /// Reports the write errors that a file system defers to close(2), which the destructor cannot.
  /// The file is closed also after an error.
  Status close_file();
  Result<uint64_t> get_size() const;
  int get_descriptor() const { return descriptor_; }

 private:
  File(int descriptor, std::filesystem::path path)
      : descriptor_(descriptor), path_(std::move(path)) {}

  int descriptor_;
  std::filesystem::path path_;
};

/// Reads to the end, so `path` may be a pipe.
Result<std::string> read_file(const std::filesystem::path& path);

/// Replaces `path` through a temporary file, which is synced and closed first, and syncs the
/// directory.
Status write_file_atomically(const std::filesystem::path& path, std::string_view content,
                             int mode = 0600);

Status sync_directory(const std::filesystem::path& path);

/// Creates `path` and its missing parents durably.
Status create_directories(const std::filesystem::path& path);

/// A client holds a connection to every node, which exceeds the usual soft limit of 1,024.
void raise_descriptor_limit();

}  // namespace fidelis
