#include "formats/output_file.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/uio.h>
#include <unistd.h>

#include <climits>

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
  return output;
}

Status OutputFile::write_spans(std::span<const ByteSpan> spans) const {
  std::vector<iovec> vectors;
  for (ByteSpan span : spans) {
    // A span may end a record, where a signal between two system calls must not end the output.
    if (vectors.size() % IOV_MAX == IOV_MAX - 1 && !span.empty()) {
      vectors.push_back({const_cast<uint8_t*>(span.data()), span.size() - 1});
      span = span.last(1);
    }
    vectors.push_back({const_cast<uint8_t*>(span.data()), span.size()});
  }
  for (std::span<iovec> remaining = vectors; !remaining.empty();) {
    const ssize_t size_bytes =
        writev(get_descriptor(), remaining.data(),
               static_cast<int>(std::min<size_t>(remaining.size(), IOV_MAX)));
    if (size_bytes >= 0) {
      remaining = skip_written_bytes(remaining, size_bytes);
    } else if (errno == EPIPE) {
      return make_error(ErrorCode::kCancelled, "the reader of {} has closed it", name_.string());
    } else if (errno == EAGAIN) {
      pollfd request{.fd = get_descriptor(), .events = POLLOUT};
      poll(&request, 1, -1);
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

Status OutputFile::finish_output() const { return report_deferred_errors(get_descriptor(), name_); }

Status report_deferred_errors(int descriptor, const std::filesystem::path& name) {
  // Closing any descriptor of a file flushes it, so stdout can stay open.
  const int duplicate = fcntl(descriptor, F_DUPFD_CLOEXEC, 0);
  if (duplicate < 0 || close(duplicate) != 0) return make_errno_error("close", name);
  return {};
}

int OutputFile::get_descriptor() const { return file_ ? file_->get_descriptor() : STDOUT_FILENO; }

}  // namespace fidelis
