#include "formats/vcf/input/raw_input.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

namespace fidelis {
namespace {

constexpr size_t kReadSizeBytes = size_t{1} << 20;
constexpr size_t kMinStorageBytes = size_t{128} << 10;

}  // namespace

RawInput::RawInput(std::string path, std::optional<File> file)
    : path_(std::move(path)), file_(std::move(file)) {
  struct stat status{};
  if (fstat(get_descriptor(), &status) == 0 && S_ISREG(status.st_mode)) {
    file_size_ = status.st_size;
  } else {
    // A larger pipe saves context switches; the default size works too.
    fcntl(get_descriptor(), F_SETPIPE_SZ, kReadSizeBytes);
  }
}

Status RawInput::fill_pending(size_t size_bytes) {
  if (end_ - start_ >= size_bytes) return {};
  if (start_ + size_bytes > storage_.size())
    replace_storage(std::max(2 * size_bytes, kMinStorageBytes));
  while (end_ - start_ < size_bytes && !is_at_end_) {
    const size_t capacity = std::min(storage_.size() - end_, kReadSizeBytes);
    end_ += FIDELIS_TRY(read_once({storage_.data() + end_, capacity}));
  }
  return {};
}

Status RawInput::prefetch_pending(size_t size_bytes, ThreadPool& thread_pool) {
  const uint64_t first_offset = consumed_bytes_ + (end_ - start_);
  const uint64_t end_offset = std::min(consumed_bytes_ + size_bytes, file_size_.value_or(0));
  if (!file_ || end_offset <= first_offset) return {};
  if (start_ + size_bytes > storage_.size()) replace_storage(2 * size_bytes);
  const MutableByteSpan bytes(storage_.data() + end_, end_offset - first_offset);
  const size_t read_count = (bytes.size() + kReadSizeBytes - 1) / kReadSizeBytes;
  FIDELIS_TRY(thread_pool.run_parallel(read_count, [&](size_t index) {
    const size_t offset = index * kReadSizeBytes;
    return file_->read_at(first_offset + offset,
                          bytes.subspan(offset, std::min(kReadSizeBytes, bytes.size() - offset)));
  }));
  if (lseek(get_descriptor(), static_cast<off_t>(end_offset), SEEK_SET) < 0) {
    return make_errno_error("lseek", path_);
  }
  end_ += bytes.size();
  return {};
}

Result<size_t> RawInput::read_into(MutableByteSpan destination) {
  size_t size_bytes = std::min(destination.size(), end_ - start_);
  std::ranges::copy(get_pending().first(size_bytes), destination.begin());
  start_ += size_bytes;
  while (size_bytes < destination.size() && !is_at_end_) {
    size_bytes += FIDELIS_TRY(read_once(destination.subspan(size_bytes)));
  }
  consumed_bytes_ += size_bytes;
  return size_bytes;
}

Buffer RawInput::take_pending(size_t size_bytes) {
  Buffer bytes = storage_.get_slice(start_, size_bytes);
  consume_pending(size_bytes);
  replace_storage(storage_.size());
  return bytes;
}

void RawInput::compact_pending() {
  if (start_ == 0) return;
  std::ranges::copy(get_pending(), storage_.data());
  end_ -= std::exchange(start_, 0);
}

int RawInput::get_descriptor() const { return file_ ? file_->get_descriptor() : STDIN_FILENO; }

void RawInput::replace_storage(size_t size_bytes) {
  Buffer storage = Buffer::allocate(size_bytes);
  std::ranges::copy(get_pending(), storage.data());
  end_ -= std::exchange(start_, 0);
  storage_ = std::move(storage);
}

Result<size_t> RawInput::read_once(MutableByteSpan destination) {
  ssize_t size_bytes = 0;
  do {
    size_bytes = read(get_descriptor(), destination.data(), destination.size());
  } while (size_bytes < 0 && errno == EINTR);
  if (size_bytes < 0) return make_errno_error("read", path_);
  is_at_end_ = size_bytes == 0;
  return static_cast<size_t>(size_bytes);
}

}  // namespace fidelis
