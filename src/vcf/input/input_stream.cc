#include "vcf/input/input_stream.h"

#include <fcntl.h>
#include <libdeflate.h>
#include <sys/stat.h>
#include <unistd.h>
#include <zlib.h>

#include <algorithm>
#include <cerrno>

#include "base/byte_io.h"
#include "base/files.h"

namespace fidelis {
namespace {

constexpr std::string_view kGzipMagic = "\x1f\x8b";
constexpr size_t kBgzfHeaderSizeBytes = 18;
constexpr size_t kMaxBgzfBlockSizeBytes = size_t{1} << 16;
constexpr size_t kGzipTrailerSizeBytes = 8;
constexpr size_t kReadSizeBytes = size_t{1} << 20;

/// Reads a descriptor sequentially, and keeps the bytes that are not consumed yet.
class RawInput {
 public:
  RawInput(std::string path, std::optional<File> file)
      : path_(std::move(path)), file_(std::move(file)) {
    struct stat status{};
    if (fstat(get_descriptor(), &status) == 0 && S_ISREG(status.st_mode)) {
      file_size_ = status.st_size;
    } else {
      // A larger pipe saves context switches; the default size works too.
      fcntl(get_descriptor(), F_SETPIPE_SZ, kReadSizeBytes);
    }
  }

  /// Makes `size_bytes` pending, or fewer at the end of the input. It may move the pending bytes.
  Status fill_pending(size_t size_bytes) {
    if (end_ - start_ >= size_bytes) return {};
    reserve_space(size_bytes);
    while (end_ - start_ < size_bytes && !is_at_end_) {
      const size_t capacity = std::min(storage_.size() - end_, kReadSizeBytes);
      end_ += FIDELIS_TRY(read_once({storage_.data() + end_, capacity}));
    }
    return {};
  }

  /// Consumes bytes into `destination` until it is full or the input ends. Returns their count.
  Result<size_t> read_into(MutableByteSpan destination) {
    size_t size_bytes = std::min(destination.size(), end_ - start_);
    std::ranges::copy(get_pending().first(size_bytes), destination.begin());
    start_ += size_bytes;
    while (size_bytes < destination.size() && !is_at_end_) {
      size_bytes += FIDELIS_TRY(read_once(destination.subspan(size_bytes)));
    }
    consumed_bytes_ += size_bytes;
    return size_bytes;
  }

  ByteSpan get_pending() const { return {storage_.data() + start_, end_ - start_}; }
  void consume_pending(size_t size_bytes) {
    start_ += size_bytes;
    consumed_bytes_ += size_bytes;
  }
  /// Moves the pending bytes to the front, so that the storage does not grow.
  void compact_pending() {
    if (start_ == 0) return;
    std::ranges::copy(get_pending(), storage_.data());
    end_ -= std::exchange(start_, 0);
  }
  uint64_t get_consumed_bytes() const { return consumed_bytes_; }
  std::optional<uint64_t> get_file_size() const { return file_size_; }

 private:
  int get_descriptor() const { return file_ ? file_->get_descriptor() : STDIN_FILENO; }

  void reserve_space(size_t size_bytes) {
    if (start_ + size_bytes <= storage_.size()) return;
    Buffer storage = Buffer::allocate(std::max(2 * size_bytes, 2 * kMaxBgzfBlockSizeBytes));
    std::ranges::copy(get_pending(), storage.data());
    end_ -= std::exchange(start_, 0);
    storage_ = std::move(storage);
  }

  Result<size_t> read_once(MutableByteSpan destination) {
    ssize_t size_bytes = 0;
    do {
      size_bytes = read(get_descriptor(), destination.data(), destination.size());
    } while (size_bytes < 0 && errno == EINTR);
    if (size_bytes < 0) return make_errno_error("read", path_);
    is_at_end_ = size_bytes == 0;
    return static_cast<size_t>(size_bytes);
  }

  std::string path_;
  std::optional<File> file_;
  std::optional<uint64_t> file_size_;
  Buffer storage_;
  size_t start_ = 0;
  size_t end_ = 0;
  uint64_t consumed_bytes_ = 0;
  bool is_at_end_ = false;
};

Buffer allocate_after(ByteSpan prefix, size_t size_bytes) {
  Buffer output = Buffer::allocate(prefix.size() + size_bytes);
  std::ranges::copy(prefix, output.data());
  return output;
}

class PlainStream : public InputStream {
 public:
  explicit PlainStream(RawInput input) : input_(std::move(input)) {}

  Result<Buffer> read_after(ByteSpan prefix, size_t size_bytes) override {
    const Buffer output = allocate_after(prefix, size_bytes);
    const size_t read_bytes = FIDELIS_TRY(read_into(output.get_span().subspan(prefix.size())));
    return output.get_slice(0, prefix.size() + read_bytes);
  }
  uint64_t get_consumed_bytes() const override { return input_.get_consumed_bytes(); }
  std::optional<uint64_t> get_file_size() const override { return input_.get_file_size(); }

 protected:
  virtual Result<size_t> read_into(MutableByteSpan destination) {
    return input_.read_into(destination);
  }

  RawInput input_;
};

class GzipStream final : public PlainStream {
 public:
  explicit GzipStream(RawInput input) : PlainStream(std::move(input)) {
    constexpr int kGzipWindowBits = 15 + 16;
    FIDELIS_CHECK(inflateInit2(&inflater_, kGzipWindowBits) == Z_OK);
  }
  GzipStream(const GzipStream&) = delete;
  GzipStream& operator=(const GzipStream&) = delete;
  ~GzipStream() override { inflateEnd(&inflater_); }

 private:
  Result<size_t> read_into(MutableByteSpan destination) override {
    inflater_.next_out = destination.data();
    inflater_.avail_out = static_cast<uInt>(destination.size());
    while (inflater_.avail_out > 0) {
      if (input_.get_pending().empty()) input_.compact_pending();
      FIDELIS_TRY(input_.fill_pending(1));
      const ByteSpan pending = input_.get_pending();
      if (pending.empty() && is_inside_member_) {
        return make_error(ErrorCode::kInvalidArgument,
                          "input is truncated: the gzip stream ends early, at byte {}",
                          input_.get_consumed_bytes());
      }
      if (pending.empty()) break;
      FIDELIS_TRY(inflate_bytes(pending));
    }
    return destination.size() - inflater_.avail_out;
  }

  Status inflate_bytes(ByteSpan pending) {
    inflater_.next_in = const_cast<uint8_t*>(pending.data());
    inflater_.avail_in = static_cast<uInt>(pending.size());
    const int status = inflate(&inflater_, Z_NO_FLUSH);
    input_.consume_pending(pending.size() - inflater_.avail_in);
    if (status != Z_OK && status != Z_STREAM_END) {
      return make_error(ErrorCode::kInvalidArgument, "gzip stream is damaged near byte {}: {}",
                        input_.get_consumed_bytes(),
                        inflater_.msg == nullptr ? "unknown error" : inflater_.msg);
    }
    is_inside_member_ = status == Z_OK;
    if (!is_inside_member_) inflateReset(&inflater_);
    return {};
  }

  z_stream inflater_{};
  bool is_inside_member_ = false;
};

bool has_bgzf_header(ByteSpan bytes) {
  using std::string_view_literals::operator""sv;
  const std::string_view text = view_as_text(bytes);
  return text.size() >= kBgzfHeaderSizeBytes && text.starts_with("\x1f\x8b\x08\x04") &&
         text.substr(10, 6) == "\x06\0BC\x02\0"sv;
}

class BgzfStream final : public PlainStream {
 public:
  BgzfStream(RawInput input, ThreadPool& thread_pool)
      : PlainStream(std::move(input)), thread_pool_(thread_pool) {}

  Result<Buffer> read_after(ByteSpan prefix, size_t size_bytes) override {
    const std::vector<BlockStart> starts = FIDELIS_TRY(find_blocks(size_bytes));
    const Buffer output = allocate_after(prefix, starts.back().output_offset);
    FIDELIS_TRY(thread_pool_.run_parallel(starts.size() - 1, [&](size_t index) {
      return inflate_block(starts[index], starts[index + 1], output.data() + prefix.size());
    }));
    input_.consume_pending(starts.back().input_offset);
    input_.compact_pending();
    return output;
  }

 private:
  struct BlockStart {
    size_t input_offset = 0;
    size_t output_offset = 0;
  };

  /// Makes whole blocks pending. The last element is the end of the last block.
  Result<std::vector<BlockStart>> find_blocks(size_t size_bytes) {
    std::vector<BlockStart> starts(1);
    while (starts.back().output_offset < size_bytes) {
      const auto [input_offset, output_offset] = starts.back();
      const ByteSpan block = FIDELIS_TRY(read_block(input_offset));
      if (block.empty()) break;
      const auto content_size = load_unaligned<uint32_t>(block.last(sizeof(uint32_t)).data());
      if (content_size > kMaxBgzfBlockSizeBytes) return make_damage_error(input_offset);
      is_after_eof_block_ = content_size == 0;
      starts.push_back({input_offset + block.size(), output_offset + content_size});
    }
    return starts;
  }

  /// Returns no bytes at the end of a complete input.
  Result<ByteSpan> read_block(size_t offset) {
    FIDELIS_TRY(input_.fill_pending(offset + kBgzfHeaderSizeBytes));
    const ByteSpan header = input_.get_pending().subspan(offset);
    if (header.empty() && is_after_eof_block_) return ByteSpan();
    if (header.empty()) return make_truncation_error("without the BGZF EOF block");
    if (header.size() < kBgzfHeaderSizeBytes) return make_truncation_error("inside a BGZF block");
    const size_t size_bytes = load_unaligned<uint16_t>(header.data() + 16) + 1;
    if (!has_bgzf_header(header) || size_bytes < kBgzfHeaderSizeBytes + kGzipTrailerSizeBytes) {
      return make_damage_error(offset);
    }
    FIDELIS_TRY(input_.fill_pending(offset + size_bytes));
    const ByteSpan block = input_.get_pending().subspan(offset);
    if (block.size() < size_bytes) return make_truncation_error("inside a BGZF block");
    return block.first(size_bytes);
  }

  Status inflate_block(BlockStart start, BlockStart end, uint8_t* output) const {
    thread_local const std::unique_ptr<libdeflate_decompressor, void (*)(libdeflate_decompressor*)>
        decompressor(libdeflate_alloc_decompressor(), libdeflate_free_decompressor);
    const libdeflate_result result = libdeflate_gzip_decompress(
        decompressor.get(), input_.get_pending().data() + start.input_offset,
        end.input_offset - start.input_offset, output + start.output_offset,
        end.output_offset - start.output_offset, nullptr);
    if (result != LIBDEFLATE_SUCCESS) return make_damage_error(start.input_offset);
    return {};
  }

  Error make_truncation_error(std::string_view detail) const {
    return make_error(ErrorCode::kInvalidArgument, "input is truncated: it ends {}, at byte {}",
                      detail, input_.get_consumed_bytes() + input_.get_pending().size());
  }
  Error make_damage_error(size_t offset) const {
    return make_error(ErrorCode::kInvalidArgument, "the BGZF block at byte {} is damaged",
                      input_.get_consumed_bytes() + offset);
  }

  ThreadPool& thread_pool_;
  bool is_after_eof_block_ = false;
};

}  // namespace

Result<std::unique_ptr<InputStream>> InputStream::open_input(const std::string& path,
                                                             ThreadPool& thread_pool) {
  std::optional<File> file;
  if (path != "-") file = FIDELIS_TRY(File::open_path(path, O_RDONLY));
  RawInput input(path, std::move(file));
  FIDELIS_TRY(input.fill_pending(kBgzfHeaderSizeBytes));
  if (has_bgzf_header(input.get_pending())) {
    return std::make_unique<BgzfStream>(std::move(input), thread_pool);
  }
  if (view_as_text(input.get_pending()).starts_with(kGzipMagic)) {
    return std::make_unique<GzipStream>(std::move(input));
  }
  return std::make_unique<PlainStream>(std::move(input));
}

}  // namespace fidelis
