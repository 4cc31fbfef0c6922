#include "formats/direct_writer.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>

namespace fidelis {
namespace {

/// A multiple of the page size and of the block size, so that no cached page has a direct write.
constexpr size_t kAlignmentBytes = 64 << 10;
constexpr size_t kMemoryAlignmentBytes = 4096;

}  // namespace

bool benefits_from_direct_io(int descriptor) {
  struct statfs attributes{};
  return fstatfs(descriptor, &attributes) == 0 &&
         (attributes.f_type == EXT4_SUPER_MAGIC || attributes.f_type == XFS_SUPER_MAGIC);
}

DirectWriter::DirectWriter(int descriptor, std::filesystem::path name, uint64_t offset)
    : descriptor_(descriptor), name_(std::move(name)), start_offset_(offset), offset_(offset) {
  if (auto file = File::open_path(fmt::format("/proc/self/fd/{}", descriptor), O_WRONLY | O_DIRECT))
    direct_file_ = file.take_value();
  for (Buffer& buffer : buffers_) buffer = Buffer::allocate(kBufferBytes, kMemoryAlignmentBytes);
}

Status DirectWriter::write_spans(std::span<const ByteSpan> spans) {
  for (ByteSpan span : spans) {
    while (!span.empty()) {
      const size_t misalignment_bytes = offset_ % kAlignmentBytes;
      const size_t capacity_bytes =
          misalignment_bytes == 0 ? kBufferBytes : kAlignmentBytes - misalignment_bytes;
      const size_t size_bytes = std::min(span.size(), capacity_bytes - filled_bytes_);
      std::ranges::copy(span.first(size_bytes), buffers_[0].data() + filled_bytes_);
      span = span.subspan(size_bytes);
      filled_bytes_ += size_bytes;
      if (filled_bytes_ == capacity_bytes) FIDELIS_TRY(submit_buffer());
    }
  }
  return {};
}

Status DirectWriter::finish_writes() {
  FIDELIS_TRY(submit_buffer());
  FIDELIS_TRY(wait_for_write());
  if (lseek(descriptor_, static_cast<off_t>(offset_), SEEK_SET) < 0)
    return make_errno_error("seek in", name_);
  return {};
}

bool DirectWriter::is_slower_than_page_cache() const {
  constexpr double kPageCacheBytesPerSecond = 1e9;
  // One stall of the disk does not decide.
  constexpr double kToleranceSeconds = 0.5;
  return wait_seconds_ > kToleranceSeconds + (static_cast<double>(offset_ - start_offset_) /
                                              kPageCacheBytesPerSecond);
}

Status DirectWriter::submit_buffer() {
  FIDELIS_TRY(wait_for_write());
  std::swap(buffers_[0], buffers_[1]);
  const ByteSpan bytes(buffers_[1].data(), std::exchange(filled_bytes_, 0));
  const uint64_t offset = std::exchange(offset_, offset_ + bytes.size());
  has_pending_write_ = true;
  writes_.submit_task([this, offset, bytes]() -> Result<size_t> {
    FIDELIS_TRY(write_bytes(offset, bytes));
    return bytes.size();
  });
  return {};
}

Status DirectWriter::wait_for_write() {
  if (!std::exchange(has_pending_write_, false)) return {};
  const TimePoint start_time = Clock::now();
  const Result<size_t> result = *writes_.take_result();
  wait_seconds_ += get_elapsed_seconds(start_time);
  return result ? Status() : result.get_error();
}

Status DirectWriter::write_bytes(uint64_t offset, ByteSpan bytes) const {
  bool is_direct = direct_file_ && bytes.size() == kBufferBytes;
  while (!bytes.empty()) {
    const ssize_t size_bytes =
        TEMP_FAILURE_RETRY(pwrite(is_direct ? direct_file_->get_descriptor() : descriptor_,
                                  bytes.data(), bytes.size(), static_cast<off_t>(offset)));
    // EINVAL means another alignment, also of a write that RLIMIT_FSIZE has shortened.
    if (size_bytes < 0 && !(is_direct && errno == EINVAL)) return make_errno_error("write", name_);
    is_direct = false;
    if (size_bytes < 0) continue;
    offset += size_bytes;
    bytes = bytes.subspan(size_bytes);
  }
  return {};
}

}  // namespace fidelis
