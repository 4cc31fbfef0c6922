#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "base/files.h"
#include "formats/spliced_repetitions.h"
#include "formats/vcf/output_buffer.h"

namespace fidelis {

class DirectWriter;

/// Reports the write errors that a network file system defers to close(2), such as a full quota.
Status report_deferred_errors(int descriptor, const std::filesystem::path& name);

/// A file, pipe or terminal that is written sequentially.
class OutputFile {
 public:
  /// Creates or truncates `path`; "-" is stdout.
  static Result<OutputFile> open_path(const std::filesystem::path& path);

  /// If the process is killed, a pipe ends at none of the ascending `excluded_ends`, which are
  /// offsets into `spans` and not adjacent.
  /// A pipe gets the spans in the pages of `repetitions` without a copy. They must not reach one of
  /// `excluded_ends`.
  /// Errors: kCancelled when the reader of a pipe has closed it (SIGPIPE must be ignored); those of
  /// make_errno_error().
  Status write_spans(std::span<const ByteSpan> spans, std::span<const size_t> excluded_ends = {},
                     const SplicedRepetitions* repetitions = nullptr) const;
  Status write_buffer(const OutputBuffer& buffer) const { return write_spans(buffer.list_spans()); }
  Status write_text(std::string_view text) const;

  /// Whether it is a pipe or a socket.
  bool is_pipe() const;
  /// Returns the offset of the next byte, in a regular file that is not opened for appending.
  std::optional<uint64_t> find_overwritable_offset() const;
  /// Returns a writer that continues at that offset, or null if direct I/O would gain nothing.
  std::unique_ptr<DirectWriter> open_direct_writer() const;
  /// Also calls finish_output().
  Status overwrite_byte(uint64_t offset, uint8_t value) const;

  /// Calls report_deferred_errors().
  Status finish_output() const;

 private:
  OutputFile(std::optional<File> file, std::filesystem::path name)
      : file_(std::move(file)), name_(std::move(name)) {}
  int get_descriptor() const;

  /// Absent for stdout.
  std::optional<File> file_;
  std::filesystem::path name_;
  /// As in stat(2).
  uint32_t mode_ = 0;
};

}  // namespace fidelis
