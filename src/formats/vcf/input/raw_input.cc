#include "formats/vcf/input/raw_input.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "base/task_window.h"

namespace fidelis {
namespace {

constexpr size_t kReadSizeBytes = size_t{1} << 20;
constexpr size_t kMinStorageBytes = size_t{128} << 10;
/// Room for the pending bytes, which are less than a BGZF block.
constexpr size_t kHeadroomBytes = size_t{64} << 10;

std::optional<FileVersion> read_file_version(int descriptor) {
  struct stat status{};
  if (fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  return FileVersion{static_cast<uint64_t>(status.st_size), status.st_mtim.tv_sec,
                     status.st_mtim.tv_nsec};
}

}  // namespace

Error make_changed_file_error() {
  return make_error(ErrorCode::kInvalidArgument,
                    "the file changed while it was being read; run the command again once the "
                    "file is complete");
}

/// Reads a range of a file in pieces, one task each.
class RawInput::ReadAhead {
 public:
  ReadAhead(std::shared_ptr<const File> file, uint64_t offset, uint64_t end_offset,
            size_t window_bytes, ThreadPool& thread_pool)
      : file_(std::move(file)),
        offset_(offset),
        end_offset_(end_offset),
        remaining_bytes_(end_offset - offset),
        reads_(thread_pool, window_bytes / kReadSizeBytes, [this](Buffer piece) {
          piece_ = std::move(piece);
          return Status();
        }) {}

  bool has_pieces() const { return remaining_bytes_ > 0; }

  /// The content follows kHeadroomBytes.
  Result<Buffer> take_piece() {
    // Each read beyond the window, also an empty one at the end, consumes the oldest.
    while (piece_.empty()) {
      const ByteRange range{offset_, std::min<uint64_t>(kReadSizeBytes, end_offset_ - offset_)};
      offset_ = range.get_end();
      FIDELIS_TRY(reads_.submit_task(1, [this, range] { return read_piece(range); }));
    }
    remaining_bytes_ -= piece_.size() - kHeadroomBytes;
    return std::exchange(piece_, {});
  }

 private:
  Result<Buffer> read_piece(ByteRange range) const {
    if (range.size == 0) return Buffer();
    Buffer piece = Buffer::allocate_recycled(kHeadroomBytes + range.size);
    FIDELIS_TRY(file_->read_at(range.offset, piece.get_span().subspan(kHeadroomBytes)));
    return piece;
  }

  const std::shared_ptr<const File> file_;
  uint64_t offset_;
  const uint64_t end_offset_;
  uint64_t remaining_bytes_;
  Buffer piece_;
  TaskWindow<Buffer> reads_;
};

RawInput::RawInput(std::string path, std::optional<File> file)
    : path_(std::move(path)),
      file_(file ? std::make_shared<File>(std::move(*file)) : nullptr),
      file_version_(read_file_version(get_descriptor())) {
  // A larger pipe saves context switches; the default size works too.
  if (!file_version_) fcntl(get_descriptor(), F_SETPIPE_SZ, kReadSizeBytes);
}

RawInput::RawInput(RawInput&& other) noexcept = default;
RawInput::~RawInput() = default;

Status RawInput::fill_pending(size_t size_bytes) {
  while (end_ - start_ < size_bytes && read_ahead_ != nullptr && read_ahead_->has_pieces()) {
    append_piece(FIDELIS_TRY(read_ahead_->take_piece()));
  }
  if (end_ - start_ >= size_bytes) return {};
  if (start_ + size_bytes > storage_.size()) {
    // Reads start short, because only the header may be needed.
    replace_storage(std::max(2 * size_bytes,
                             std::clamp(2 * storage_.size(), kMinStorageBytes, kReadSizeBytes)));
  }
  while (end_ - start_ < size_bytes && !is_at_end_) {
    const size_t capacity = std::min(storage_.size() - end_, kReadSizeBytes);
    end_ += FIDELIS_TRY(read_once({storage_.data() + end_, capacity}));
  }
  return {};
}

Status RawInput::start_read_ahead(size_t size_bytes, ThreadPool& thread_pool) {
  const uint64_t offset = consumed_bytes_ + (end_ - start_);
  const uint64_t file_size = file_version_.value_or(FileVersion()).size_bytes;
  if (read_ahead_ != nullptr || file_ == nullptr || file_size <= offset) return {};
  // fill_pending() itself reads the end of the file, where a change is detected.
  if (lseek(get_descriptor(), static_cast<off_t>(file_size), SEEK_SET) < 0) {
    return make_errno_error("lseek", path_);
  }
  read_ahead_ = std::make_unique<ReadAhead>(file_, offset, file_size, size_bytes, thread_pool);
  return {};
}

void RawInput::append_piece(const Buffer& piece) {
  const ByteSpan pending = get_pending();
  FIDELIS_CHECK(pending.size() <= kHeadroomBytes);
  start_ = kHeadroomBytes - pending.size();
  end_ = piece.size();
  std::ranges::copy(pending, piece.data() + start_);
  storage_ = piece;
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
  if (size_bytes == 0 && read_file_version(get_descriptor()) != file_version_) {
    return make_changed_file_error();
  }
  is_at_end_ = size_bytes == 0;
  return static_cast<size_t>(size_bytes);
}

}  // namespace fidelis
