#include "formats/vcf/input/bgzf_stream.h"

#include <libdeflate.h>

#include <algorithm>
#include <deque>

#include "base/byte_io.h"
#include "base/task_future.h"

namespace fidelis {
namespace {

constexpr size_t kMaxBgzfBlockSizeBytes = size_t{1} << 16;
constexpr size_t kGzipTrailerSizeBytes = 8;
/// Shorter reads are those of a header, after which the file may be closed.
constexpr size_t kMinReadAheadBytes = size_t{1} << 20;
constexpr size_t kReadAheadCount = 2;
constexpr size_t kBlocksPerTask = 8;
/// Inflating ahead yields to the parsing of what has been returned.
constexpr Duration kInflateDeferral = 1s;

struct BlockStart {
  size_t input_offset = 0;
  size_t output_offset = 0;
};

/// Consecutive BGZF blocks.
struct BlockRun {
  uint64_t file_offset = 0;
  Buffer input;
  /// The last element is the end of the last block.
  std::vector<BlockStart> starts;
  Buffer output;
};

Error make_damage_error(uint64_t file_offset) {
  return make_error(ErrorCode::kInvalidArgument, "the BGZF block at byte {} is damaged",
                    file_offset);
}

Status inflate_blocks(const BlockRun& run, size_t first_index) {
  thread_local const std::unique_ptr<libdeflate_decompressor, void (*)(libdeflate_decompressor*)>
      decompressor(libdeflate_alloc_decompressor(), libdeflate_free_decompressor);
  const size_t end_index = std::min(first_index + kBlocksPerTask, run.starts.size() - 1);
  for (size_t index = first_index; index < end_index; ++index) {
    const BlockStart start = run.starts[index];
    const BlockStart end = run.starts[index + 1];
    const libdeflate_result result = libdeflate_gzip_decompress(
        decompressor.get(), run.input.data() + start.input_offset,
        end.input_offset - start.input_offset, run.output.data() + start.output_offset,
        end.output_offset - start.output_offset, nullptr);
    if (result != LIBDEFLATE_SUCCESS)
      return make_damage_error(run.file_offset + start.input_offset);
  }
  return {};
}

class BgzfStream final : public InputStream {
 public:
  BgzfStream(RawInput input, ThreadPool& thread_pool)
      : thread_pool_(thread_pool), input_(std::move(input)) {}

  Result<Buffer> read_after(ByteSpan prefix, size_t size_bytes) override {
    // A prefix is part of a record, so twice the largest one leaves room for most later ones.
    if (prefix.size() > headroom_bytes_) headroom_bytes_ = 2 * prefix.size();
    const bool reads_ahead = size_bytes >= kMinReadAheadBytes && input_.get_file_size();
    while (reads_ahead && next_reads_.size() <= kReadAheadCount) {
      next_reads_.push_back(start_task<Result<Read>>(
          read_thread_,
          std::bind_front(&BgzfStream::start_read, this, headroom_bytes_, size_bytes)));
    }
    Read read = FIDELIS_TRY(next_reads_.empty() ? start_read(headroom_bytes_, size_bytes)
                                                : take_next_read());
    for (std::future<Status>& status : read.statuses) FIDELIS_TRY(status.get());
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
  std::optional<uint64_t> get_file_size() const override { return input_.get_file_size(); }

 private:
  struct Read {
    /// The inflated bytes follow room for a prefix, which is not known yet.
    Buffer output;
    size_t headroom_bytes = 0;
    uint64_t end_file_offset = 0;
    std::vector<std::future<Status>> statuses;
  };

  Result<Read> take_next_read() {
    Result<Read> read = next_reads_.front().get();
    next_reads_.pop_front();
    return read;
  }

  /// The tasks own their memory, so a read can be abandoned.
  Result<Read> start_read(size_t headroom_bytes, size_t size_bytes) {
    const auto run = std::make_shared<BlockRun>(input_.get_consumed_bytes());
    FIDELIS_TRY(input_.prefetch_pending(previous_input_bytes_, thread_pool_));
    run->starts = FIDELIS_TRY(find_blocks(size_bytes));
    const auto [input_size, output_size] = run->starts.back();
    previous_input_bytes_ = input_size;
    run->input = input_.take_pending(input_size);
    Read read{Buffer::allocate(headroom_bytes + output_size), headroom_bytes,
              input_.get_consumed_bytes()};
    run->output = read.output.get_slice(headroom_bytes, output_size);
    for (size_t index = 0; index + 1 < run->starts.size(); index += kBlocksPerTask) {
      read.statuses.push_back(start_task<Status>(
          thread_pool_, [run, index] { return inflate_blocks(*run, index); }, kInflateDeferral));
    }
    return read;
  }

  /// Makes whole blocks pending. The last element is the end of the last block.
  Result<std::vector<BlockStart>> find_blocks(size_t size_bytes) {
    std::vector<BlockStart> starts(1);
    while (starts.back().output_offset < size_bytes) {
      const auto [input_offset, output_offset] = starts.back();
      const ByteSpan block = FIDELIS_TRY(read_block(input_offset));
      if (block.empty()) break;
      const auto content_size = load_unaligned<uint32_t>(block.last(sizeof(uint32_t)).data());
      if (content_size > kMaxBgzfBlockSizeBytes)
        return make_damage_error(input_.get_consumed_bytes() + input_offset);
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
      return make_damage_error(input_.get_consumed_bytes() + offset);
    }
    FIDELIS_TRY(input_.fill_pending(offset + size_bytes));
    const ByteSpan block = input_.get_pending().subspan(offset);
    if (block.size() < size_bytes) return make_truncation_error("inside a BGZF block");
    return block.first(size_bytes);
  }

  Error make_truncation_error(std::string_view detail) const {
    return make_error(ErrorCode::kInvalidArgument, "input is truncated: it ends {}, at byte {}",
                      detail, input_.get_consumed_bytes() + input_.get_pending().size());
  }

  ThreadPool& thread_pool_;
  size_t headroom_bytes_ = 0;
  uint64_t returned_bytes_ = 0;
  std::deque<std::future<Result<Read>>> next_reads_;
  /// These three belong to `read_thread_` while `next_reads_` is not empty.
  RawInput input_;
  /// Predicts the compressed size of the next read.
  size_t previous_input_bytes_ = 0;
  bool is_after_eof_block_ = false;
  ThreadPool read_thread_{1};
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
