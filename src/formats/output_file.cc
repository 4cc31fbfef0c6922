#include "formats/output_file.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

#include "formats/direct_writer.h"

namespace fidelis {
namespace {

/// Returns what is left of `vectors` after `size_bytes` were written.
std::span<iovec> skip_written_bytes(std::span<iovec> vectors, size_t size_bytes) {
  while (!vectors.empty() && size_bytes >= vectors[0].iov_len) {
    size_bytes -= vectors[0].iov_len;
    vectors = vectors.subspan(1);
  }
  if (size_bytes > 0) {
    vectors[0] = {static_cast<uint8_t*>(vectors[0].iov_base) + size_bytes,
                  vectors[0].iov_len - size_bytes};
  }
  return vectors;
}

/// Returns the size of a write at `offset` that a signal cannot cut at one of `excluded_ends`. Up
/// to PIPE_BUF bytes are atomic, and Linux cuts a multiple of that only at another multiple.
size_t choose_write_size(size_t offset, size_t max_size_bytes,
                         std::span<const size_t> excluded_ends) {
  if (excluded_ends.empty()) return max_size_bytes;
  size_t size_bytes = max_size_bytes / PIPE_BUF * PIPE_BUF;
  for (auto end = std::ranges::upper_bound(excluded_ends, offset);
       end != excluded_ends.end() && *end - offset <= size_bytes; ++end) {
    if ((*end - offset) % PIPE_BUF == 0) size_bytes = *end - offset - PIPE_BUF;
  }
  if (size_bytes > 0) return size_bytes;
  size_bytes = std::min<size_t>(max_size_bytes, PIPE_BUF);
  return size_bytes - (std::ranges::binary_search(excluded_ends, offset + size_bytes) ? 1 : 0);
}

/// As writev(2), for the first `size_bytes` of `vectors`.
ssize_t write_leading_bytes(int descriptor, std::span<iovec> vectors, size_t size_bytes) {
  size_t last_index = 0;
  for (; size_bytes > vectors[last_index].iov_len; ++last_index)
    size_bytes -= vectors[last_index].iov_len;
  std::swap(vectors[last_index].iov_len, size_bytes);
  const ssize_t result = writev(descriptor, vectors.data(), static_cast<int>(last_index + 1));
  vectors[last_index].iov_len = size_bytes;
  return result;
}

}  // namespace

Result<OutputFile> OutputFile::open_path(const std::filesystem::path& path) {
  OutputFile output(std::nullopt, "standard output");
  if (path != "-") {
    output = {FIDELIS_TRY(File::open_path(path, O_WRONLY | O_CREAT | O_TRUNC, 0666)), path};
  }
  // The default 64 KiB of a pipe costs a context switch every few microseconds. This is the largest
  // size that needs no privilege; the call fails harmlessly on anything but a pipe.
  constexpr int kPipeSizeBytes = 1 << 20;
  fcntl(output.get_descriptor(), F_SETPIPE_SZ, kPipeSizeBytes);
  struct stat status{};
  if (fstat(output.get_descriptor(), &status) != 0) return make_errno_error("stat", output.name_);
  output.mode_ = status.st_mode;
  return output;
}

Status OutputFile::write_spans(std::span<const ByteSpan> spans,
                               std::span<const size_t> excluded_ends,
                               const SplicedRepetitions* repetitions) const {
  if (!S_ISFIFO(mode_)) repetitions = nullptr;
  const auto is_spliced = [&](const iovec& vector) {
    return repetitions != nullptr && repetitions->contains_address(vector.iov_base);
  };
  std::vector<iovec> vectors;
  for (const ByteSpan span : spans)
    vectors.push_back({const_cast<uint8_t*>(span.data()), span.size()});
  size_t offset = 0;
  for (std::span<iovec> remaining = vectors; !remaining.empty();) {
    const bool splices = is_spliced(remaining[0]);
    size_t count = 0;
    size_t max_size_bytes = 0;
    while (count < std::min<size_t>(remaining.size(), IOV_MAX) &&
           is_spliced(remaining[count]) == splices) {
      max_size_bytes += remaining[count++].iov_len;
    }
    // A span may end a record, where a signal between two system calls must not end the output.
    if (count == IOV_MAX && remaining.size() > count && max_size_bytes > 1) --max_size_bytes;
    // A socket cuts a larger write by the size of its buffer.
    if (S_ISSOCK(mode_) && !excluded_ends.empty())
      max_size_bytes = std::min<size_t>(max_size_bytes, PIPE_BUF);
    const ssize_t size_bytes =
        splices ? vmsplice(get_descriptor(), remaining.data(), count, 0)
                : write_leading_bytes(get_descriptor(), remaining,
                                      choose_write_size(offset, max_size_bytes, excluded_ends));
    if (size_bytes >= 0) {
      remaining = skip_written_bytes(remaining, size_bytes);
      offset += size_bytes;
    } else if (errno == EPIPE) {
      return make_error(ErrorCode::kCancelled, "the reader of {} has closed it", name_.string());
    } else if (errno == EAGAIN) {
      pollfd request{.fd = get_descriptor(), .events = POLLOUT};
      poll(&request, 1, -1);
    } else if (errno != EINTR && splices) {
      // A container may forbid the system call. writev(2) reports any other error again.
      repetitions = nullptr;
    } else if (errno != EINTR) {
      return make_errno_error("write", name_);
    }
  }
  return {};
}

Status OutputFile::write_text(std::string_view text) const {
  OutputBuffer buffer;
  buffer.append_reference(view_as_bytes(text));
  return write_buffer(buffer);
}

bool OutputFile::is_pipe() const { return S_ISFIFO(mode_) || S_ISSOCK(mode_); }

std::optional<uint64_t> OutputFile::find_overwritable_offset() const {
  if (!S_ISREG(mode_) || (fcntl(get_descriptor(), F_GETFL) & O_APPEND) != 0) return std::nullopt;
  const off_t offset = lseek(get_descriptor(), 0, SEEK_CUR);
  return offset < 0 ? std::nullopt : std::optional<uint64_t>(offset);
}

std::unique_ptr<DirectWriter> OutputFile::open_direct_writer() const {
  const std::optional<uint64_t> offset = find_overwritable_offset();
  if (!offset || !benefits_from_direct_io(get_descriptor())) return nullptr;
  return std::make_unique<DirectWriter>(get_descriptor(), name_, *offset);
}

Status OutputFile::overwrite_byte(uint64_t offset, uint8_t value) const {
  if (pwrite(get_descriptor(), &value, 1, static_cast<off_t>(offset)) != 1)
    return make_errno_error("write", name_);
  return finish_output();
}

Status OutputFile::finish_output() const { return report_deferred_errors(get_descriptor(), name_); }

Status report_deferred_errors(int descriptor, const std::filesystem::path& name) {
  // Closing any descriptor of a file flushes it, so stdout can stay open.
  const int duplicate = fcntl(descriptor, F_DUPFD_CLOEXEC, 0);
  if (duplicate < 0 || close(duplicate) != 0) return make_errno_error("close", name);
  return {};
}

int OutputFile::get_descriptor() const { return file_ ? file_->get_descriptor() : STDOUT_FILENO; }

}  // namespace fidelis
