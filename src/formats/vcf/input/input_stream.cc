#include "formats/vcf/input/input_stream.h"

#include <fcntl.h>
#include <zlib.h>

#include <algorithm>

#include "formats/vcf/input/bgzf_stream.h"

namespace fidelis {
namespace {

constexpr std::string_view kGzipMagic = "\x1f\x8b";

class PlainStream : public InputStream {
 public:
  explicit PlainStream(RawInput input) : input_(std::move(input)) {}

  Result<Buffer> read_after(ByteSpan prefix, size_t size_bytes) override {
    const Buffer output = Buffer::allocate(prefix.size() + size_bytes);
    std::ranges::copy(prefix, output.data());
    const size_t read_bytes = FIDELIS_TRY(read_into(output.get_span().subspan(prefix.size())));
    return output.get_slice(0, prefix.size() + read_bytes);
  }
  uint64_t get_consumed_bytes() const override { return input_.get_consumed_bytes(); }
  std::optional<FileVersion> get_file_version() const override { return input_.get_file_version(); }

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
      FIDELIS_TRY(input_.fill_pending(is_inside_member_ ? 1 : kBgzfHeaderSizeBytes));
      const ByteSpan pending = input_.get_pending();
      if (pending.empty() && (is_inside_member_ || needs_eof_block_)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "input is truncated: the gzip stream ends early, at byte {}",
                          input_.get_consumed_bytes());
      }
      if (pending.empty()) break;
      if (!is_inside_member_) needs_eof_block_ = has_bgzf_header(pending);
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
    if (is_inside_member_) return {};
    if (inflater_.total_out == 0) needs_eof_block_ = false;
    inflateReset(&inflater_);
    return {};
  }

  z_stream inflater_{};
  bool is_inside_member_ = false;
  /// A BGZF file may have been appended to a gzip file.
  bool needs_eof_block_ = false;
};

}  // namespace

Result<std::unique_ptr<InputStream>> InputStream::open_input(const std::string& path,
                                                             ThreadPool& thread_pool) {
  std::optional<File> file;
  if (path != "-") file = FIDELIS_TRY(File::open_path(path, O_RDONLY));
  RawInput input(path, std::move(file));
  FIDELIS_TRY(input.fill_pending(kBgzfHeaderSizeBytes));
  if (has_bgzf_header(input.get_pending())) {
    return open_bgzf_stream(std::move(input), thread_pool);
  }
  if (view_as_text(input.get_pending()).starts_with(kGzipMagic)) {
    return std::make_unique<GzipStream>(std::move(input));
  }
  return std::make_unique<PlainStream>(std::move(input));
}

}  // namespace fidelis
