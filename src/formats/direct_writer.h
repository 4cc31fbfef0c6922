#pragma once

#include <array>
#include <filesystem>
#include <optional>

#include "base/files.h"
#include "base/ordered_stage.h"

namespace fidelis {

/// Whether `descriptor` is a file of a local file system, on which O_DIRECT saves CPU time.
bool benefits_from_direct_io(int descriptor);

/// Continues a regular file with O_DIRECT, on a thread of its own. That takes under a quarter of
/// the CPU time of filling the page cache (journal/dense-outputs.md). The file always holds a
/// prefix of the bytes. Not thread-safe.
class DirectWriter {
 public:
  static constexpr size_t kBufferBytes = 8 << 20;

  /// `descriptor` is at `offset`, is not opened for appending, and outlives this object. Its flags
  /// do not change, since other processes may share them. It takes the unaligned ends, and all
  /// bytes if O_DIRECT is refused.
  DirectWriter(int descriptor, std::filesystem::path name, uint64_t offset);
  ~DirectWriter() { writes_.drain_tasks(); }

  /// Copies `spans`. An error may be that of an earlier call; write nothing after one.
  /// Errors: those of make_errno_error().
  Status write_spans(std::span<const ByteSpan> spans);
  /// Writes the remaining bytes, and moves the offset of `descriptor` to their end.
  Status finish_writes();

  /// Whether the page cache would have taken the bytes so far in less time.
  bool is_slower_than_page_cache() const;

 private:
  Status submit_buffer();
  Status wait_for_write();
  Status write_bytes(uint64_t offset, ByteSpan bytes) const;

  const int descriptor_;
  const std::filesystem::path name_;
  const uint64_t start_offset_;
  std::optional<File> direct_file_;
  /// The first is being filled, and the second may be being written.
  std::array<Buffer, 2> buffers_;
  /// Of the first buffer.
  uint64_t offset_;
  size_t filled_bytes_ = 0;
  bool has_pending_write_ = false;
  double wait_seconds_ = 0;
  ThreadPool thread_pool_{1};
  /// A result is the size of a write.
  OrderedStage<size_t> writes_{thread_pool_};
};

}  // namespace fidelis
