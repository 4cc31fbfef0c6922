#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/files.h"
#include "base/thread_pool.h"

namespace fidelis {

/// Changes with the content of a regular file.
struct FileVersion {
  uint64_t size_bytes = 0;
  int64_t modification_seconds = 0;
  int64_t modification_nanoseconds = 0;

  bool operator==(const FileVersion&) const = default;
};

Error make_changed_file_error();

/// Reads a file or pipe sequentially, and keeps the bytes that are not consumed yet. Reading the
/// end of a regular file fails if the file has changed since it was opened. Not thread-safe.
class RawInput {
 public:
  /// Without `file` it reads stdin.
  RawInput(std::string path, std::optional<File> file);
  RawInput(RawInput&& other) noexcept;
  ~RawInput();

  /// Makes `size_bytes` pending, or fewer at the end of the input. It may move the pending bytes.
  Status fill_pending(size_t size_bytes);
  /// Makes fill_pending() read a regular file `size_bytes` ahead on `thread_pool`, which must
  /// outlive this and must not run its caller. It has no effect on another input, or a second time.
  /// Then fill_pending() takes at most 64 KiB, and read_into() may not be called.
  Status start_read_ahead(size_t size_bytes, ThreadPool& thread_pool);
  /// Consumes bytes into `destination` until it is full or the input ends. Returns their count.
  Result<size_t> read_into(MutableByteSpan destination);

  ByteSpan get_pending() const { return {storage_.data() + start_, end_ - start_}; }
  void consume_pending(size_t size_bytes) {
    start_ += size_bytes;
    consumed_bytes_ += size_bytes;
  }
  /// Consumes and returns `size_bytes` without copying them. compact_pending() may not follow it.
  Buffer take_pending(size_t size_bytes);
  /// Moves the pending bytes to the front, so that the storage does not grow.
  void compact_pending();

  uint64_t get_consumed_bytes() const { return consumed_bytes_; }
  /// Set for a regular file.
  std::optional<FileVersion> get_file_version() const { return file_version_; }

 private:
  class ReadAhead;

  int get_descriptor() const;
  /// `piece` has kHeadroomBytes before its content.
  void append_piece(const Buffer& piece);
  void replace_storage(size_t size_bytes);
  Result<size_t> read_once(MutableByteSpan destination);

  std::string path_;
  std::shared_ptr<const File> file_;
  std::optional<FileVersion> file_version_;
  Buffer storage_;
  size_t start_ = 0;
  size_t end_ = 0;
  uint64_t consumed_bytes_ = 0;
  bool is_at_end_ = false;
  std::unique_ptr<ReadAhead> read_ahead_;
};

}  // namespace fidelis
