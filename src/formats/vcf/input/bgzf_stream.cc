#include "formats/vcf/input/bgzf_stream.h"

#include <libdeflate.h>

#include <algorithm>
#include <deque>

#include "base/byte_io.h"
#include "base/ordered_stage.h"

namespace fidelis {
namespace {

constexpr size_t kMaxBgzfBlockSizeBytes = size_t{1} << 16;
constexpr size_t kGzipTrailerSizeBytes = 8;
/// Shorter reads are those of a header, after which the file may be closed.
constexpr size_t kMinReadAheadBytes = size_t{1} << 20;
constexpr size_t kReadAheadCount = 3;
constexpr size_t kBlocksPerTask = 8;
/// Inflating ahead yields to the parsing of what has been returned.
constexpr Duration kInflateDeferral = 1s;

struct BgzfBlock {
  uint64_t file_offset = 0;
  Buffer input;
  uint32_t content_size = 0;
};

Error make_damage_error(uint64_t file_offset) {
  return make_error(ErrorCode::kInvalidArgument, "the BGZF block at byte {} is damaged",
                    file_offset);
}

Status inflate_blocks(std::span<const BgzfBlock> blocks, uint8_t* output) {
  thread_local const std::unique_ptr<libdeflate_decompressor, void (*)(libdeflate_decompressor*)>
      decompressor(libdeflate_alloc_decompressor(), libdeflate_free_decompressor);
  for (const BgzfBlock& block : blocks) {
    const libdeflate_result result =
        libdeflate_gzip_decompress(decompressor.get(), block.input.data(), block.input.size(),
                                   output, block.content_size, nullptr);
    if (result != LIBDEFLATE_SUCCESS) return make_damage_error(block.file_offset);
    output += block.content_size;
  }
  return {};
}

size_t sum_content_sizes(std::span<const BgzfBlock> blocks) {
  size_t size_bytes = 0;
  for (const BgzfBlock& block : blocks) size_bytes += block.content_size;
  return size_bytes;
}

class BgzfStream final : public InputStream {
 public:
  BgzfStream(RawInput input, ThreadPool& thread_pool)
      : thread_pool_(thread_pool),
        inflations_(thread_pool, kInflateDeferral),
        input_(std::move(input)) {}

  Result<Buffer> read_after(ByteSpan prefix, size_t size_bytes) override {
    // A prefix is part of a record, so twice the largest one leaves room for most later ones.
    if (prefix.size() > headroom_bytes_) headroom_bytes_ = 2 * prefix.size();
    const bool reads_ahead = size_bytes >= kMinReadAheadBytes && input_.get_file_version();
    if (reads_ahead) FIDELIS_TRY(input_.start_read_ahead(size_bytes, thread_pool_));
    while (reads_.empty() || (reads_ahead && reads_.size() <= kReadAheadCount && reads_.back())) {
      reads_.push_back(start_read(size_bytes));
    }
    if (!reads_.front()) return reads_.front().get_error();
    Read read = reads_.front().take_value();
    reads_.pop_front();
    Status status;
    for (size_t index = 0; index < read.task_count; ++index) {
      const Status task_status = *inflations_.take_result();
      if (status) status = task_status;
    }
    FIDELIS_TRY(status);
    returned_bytes_ = read.end_file_offset;
    const size_t content_size = read.output.size() - read.headroom_bytes;
    if (prefix.size() > read.headroom_bytes) {
      const Buffer output = Buffer::allocate(prefix.size() + content_size);
      std::ranges::copy(read.output.get_span().last(content_size), output.data() + prefix.size());
      read.output = output;
      read.headroom_bytes = prefix.size();
    }
    const size_t offset = read.headroom_bytes - prefix.size();
    std::ranges::copy(prefix, read.output.data() + offset);
    return read.output.get_slice(offset, prefix.size() + content_size);
  }

  uint64_t get_consumed_bytes() const override { return returned_bytes_; }
  std::optional<FileVersion> get_file_version() const override { return input_.get_file_version(); }

 private:
  struct Read {
    /// The inflated bytes follow room for a prefix, which is not known yet.
    Buffer output;
    size_t headroom_bytes = 0;
    uint64_t end_file_offset = 0;
    /// Of `inflations_`.
    size_t task_count = 0;
  };

  /// The tasks own their memory, so a read can be abandoned.
  Result<Read> start_read(size_t size_bytes) {
    const std::vector<BgzfBlock> blocks = FIDELIS_TRY(take_blocks(size_bytes));
    Read read{Buffer::allocate(headroom_bytes_ + sum_content_sizes(blocks)), headroom_bytes_,
              input_.get_consumed_bytes()};
    size_t offset = headroom_bytes_;
    for (size_t index = 0; index < blocks.size(); index += kBlocksPerTask) {
      const auto run =
          std::span(blocks).subspan(index, std::min(kBlocksPerTask, blocks.size() - index));
      inflations_.submit_task([run = std::vector(run.begin(), run.end()), output = read.output,
                               offset] { return inflate_blocks(run, output.data() + offset); });
      ++read.task_count;
      offset += sum_content_sizes(run);
    }
    return read;
  }

  /// Returns the next blocks that hold `size_bytes`, or all.
  Result<std::vector<BgzfBlock>> take_blocks(size_t size_bytes) {
    std::vector<BgzfBlock> blocks;
    for (size_t taken_bytes = 0; taken_bytes < size_bytes;) {
      const ByteSpan block = FIDELIS_TRY(read_block());
      if (block.empty()) break;
      const auto content_size = load_unaligned<uint32_t>(block.last(sizeof(uint32_t)).data());
      const uint64_t file_offset = input_.get_consumed_bytes();
      if (content_size > kMaxBgzfBlockSizeBytes) return make_damage_error(file_offset);
      is_after_eof_block_ = content_size == 0;
      blocks.push_back({file_offset, input_.take_pending(block.size()), content_size});
      taken_bytes += content_size;
    }
    return blocks;
  }

  /// Makes the next block pending. Returns no bytes at the end of a complete input.
  Result<ByteSpan> read_block() {
    FIDELIS_TRY(input_.fill_pending(kBgzfHeaderSizeBytes));
    const ByteSpan header = input_.get_pending();
    if (header.empty() && is_after_eof_block_) return ByteSpan();
    if (header.empty()) return make_truncation_error("without the BGZF EOF block");
    if (header.size() < kBgzfHeaderSizeBytes) return make_truncation_error("inside a BGZF block");
    const size_t size_bytes = load_unaligned<uint16_t>(header.data() + 16) + 1;
    if (!has_bgzf_header(header) || size_bytes < kBgzfHeaderSizeBytes + kGzipTrailerSizeBytes) {
      return make_damage_error(input_.get_consumed_bytes());
    }
    FIDELIS_TRY(input_.fill_pending(size_bytes));
    const ByteSpan block = input_.get_pending();
    if (block.size() < size_bytes) return make_truncation_error("inside a BGZF block");
    return block.first(size_bytes);
  }

  Error make_truncation_error(std::string_view detail) const {
    return make_error(ErrorCode::kInvalidArgument, "input is truncated: it ends {}, at byte {}",
                      detail, input_.get_consumed_bytes() + input_.get_pending().size());
  }

  ThreadPool& thread_pool_;
  OrderedStage<void> inflations_;
  size_t headroom_bytes_ = 0;
  uint64_t returned_bytes_ = 0;
  /// An error waits for its turn, so that the first one in the file is reported.
  std::deque<Result<Read>> reads_;
  RawInput input_;
  bool is_after_eof_block_ = false;
};

}  // namespace

bool has_bgzf_header(ByteSpan bytes) {
  using std::string_view_literals::operator""sv;
  const std::string_view text = view_as_text(bytes);
  return text.size() >= kBgzfHeaderSizeBytes && text.starts_with("\x1f\x8b\x08\x04") &&
         text.substr(10, 6) == "\x06\0BC\x02\0"sv;
}

std::unique_ptr<InputStream> open_bgzf_stream(RawInput input, ThreadPool& thread_pool) {
  return std::make_unique<BgzfStream>(std::move(input), thread_pool);
}

}  // namespace fidelis
