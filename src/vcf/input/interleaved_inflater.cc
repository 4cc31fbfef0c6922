#include "vcf/input/interleaved_inflater.h"

#include <memory>
#include <utility>

#include "codec/simd/dispatch.h"
#include "vcf/input/deflate_tables.h"

namespace fidelis {
namespace {

/// The cursors of more streams would not stay in registers, nor their tables in the L1 cache.
constexpr size_t kMaxStreamCount = 4;
constexpr size_t kCopySizeBytes = DeflateTables::kMaxShortLength;

/// About 70% of the tokens are literals, so each step first tries to decode this many.
constexpr size_t kLeadingLiteralCount = 2;
constexpr size_t kMaxStepSizeBytes = kLeadingLiteralCount + kCopySizeBytes;

struct Cursor {
  /// The address of the next input bit. Without a base, a stream needs one register less.
  uintptr_t bit_address;
  uint8_t* output;

  const uint8_t* get_input() const {
    return reinterpret_cast<const uint8_t*>(bit_address / 8);  // NOLINT(performance-no-int-to-ptr)
  }
  /// Returns at least 57 bits.
  uint64_t load_bits() const { return load_unaligned<uint64_t>(get_input()) >> bit_address % 8; }
};

uintptr_t get_bit_address(const uint8_t* byte) { return reinterpret_cast<uintptr_t>(byte) * 8; }

/// Copies kCopySizeBytes, which may overlap.
[[gnu::always_inline]] inline void copy_vector(const uint8_t* source, uint8_t* destination) {
  __builtin_memmove(destination, source, kCopySizeBytes);
}

/// Writes only below `output_end`.
[[gnu::always_inline]] inline void copy_match(size_t distance, size_t length, uint8_t* output,
                                              const uint8_t* output_end) {
  const uint8_t* const end = output + length;
  if (static_cast<size_t>(output_end - end) < kCopySizeBytes) {
    for (; output < end; ++output) *output = *(output - distance);
    return;
  }
  // Each copy doubles the repeated pattern, until that fills a vector.
  for (; output < end && distance < kCopySizeBytes; output += distance, distance *= 2)
    copy_vector(output - distance, output);
  for (; output < end; output += kCopySizeBytes) copy_vector(output - distance, output);
}

/// The decoder of one job at a time.
class Stream {
 public:
  Cursor cursor{};

  /// Returns false if the job cannot be decoded.
  bool start_job(InflateJob& job) {
    job_ = &job;
    cursor = {get_bit_address(job.input.data()), job.output.data()};
    end_bit_address_ = get_bit_address(job.input.data() + job.input.size());
    output_start_ = reinterpret_cast<uintptr_t>(job.output.data());
    short_output_end_ = output_start_ + job.output.size() - kMaxStepSizeBytes;
    return job.output.size() >= kMaxStepSizeBytes && start_block();
  }

  /// Decodes up to kLeadingLiteralCount literals and then a literal or a short match, at `next`,
  /// which stands in for `cursor`. Returns false before any other token, and near the stream's end.
  [[gnu::always_inline]] bool decode_step(Cursor& next) const {
    if (reinterpret_cast<uintptr_t>(next.output) > short_output_end_ ||
        next.bit_address > end_bit_address_) [[unlikely]] {
      return false;
    }
    uint64_t bits = next.load_bits();
    unsigned entry_sum = 0;
#pragma unroll
    for (size_t index = 0; index < kLeadingLiteralCount; ++index) {
      // At another token this consumes nothing, and the byte is overwritten later.
      const unsigned entry = tables_.get_literal_entry(bits);
      next.output[index] = static_cast<uint8_t>(entry >> 8);
      bits >>= entry % DeflateTables::kLiteralFlag;
      entry_sum += entry;
    }
    next.bit_address += entry_sum % DeflateTables::kLiteralFlag;
    next.output += static_cast<uint8_t>(entry_sum) / DeflateTables::kLiteralFlag;
    return decode_short_token(bits, next);
  }

  /// Decodes any token. Returns false once the job is complete or cannot be decoded.
  [[gnu::always_inline]] bool decode_token() {
    const DeflateToken token = tables_.decode_token(cursor.load_bits());
    cursor.bit_address += token.bit_count;
    const size_t offset = cursor.output - job_->output.data();
    if (cursor.bit_address > end_bit_address_ || token.distance > offset ||
        token.length > job_->output.size() - offset) {
      return false;
    }
    if (token.length == 0) {
      job_->is_complete = is_final_block_ && offset == job_->output.size() &&
                          end_bit_address_ - cursor.bit_address < 8;
      return !is_final_block_ && start_block();
    }
    if (token.distance == 0) {
      *cursor.output = token.literal;
    } else {
      copy_match(token.distance, token.length, cursor.output, std::to_address(job_->output.end()));
    }
    cursor.output += token.length;
    return true;
  }

 private:
  /// `bits` has at least the next 32.
  [[gnu::always_inline]] bool decode_short_token(uint64_t bits, Cursor& next) const {
    const DeflateTables::LengthEntry& length = tables_.get_length_entry(bits);
    bits >>= length.bit_count;
    const DeflateTables::DistanceEntry& entry = tables_.get_distance_entry(length, bits);
    const size_t distance =
        entry.base + ((bits & codec::get_low_mask(entry.bit_count)) >> entry.codeword_bit_count);
    const auto output = reinterpret_cast<uintptr_t>(next.output);
    if (distance < length.length || output - distance < output_start_) [[unlikely]]
      return false;
    const uint8_t* const source =
        __builtin_unpredictable(distance == 1) ? &length.literal : next.output - distance;
    const Cursor current = next;
    next = {next.bit_address + length.bit_count + entry.bit_count, next.output + length.length};
    copy_vector(source, current.output);
    return true;
  }

  bool start_block() {
    constexpr uint64_t kDynamicBlockType = 2;
    const uintptr_t first_bit_address = get_bit_address(job_->input.data());
    codec::BitReader reader(job_->input);
    reader.set_position(cursor.bit_address - first_bit_address);
    is_final_block_ = reader.read_bits(1) != 0;
    if (reader.read_bits(2) != kDynamicBlockType || !tables_.read_codes(reader)) return false;
    cursor.bit_address = first_bit_address + reader.get_position();
    return true;
  }

  uintptr_t end_bit_address_ = 0;
  uintptr_t output_start_ = 0;
  /// The last address at which a step can begin.
  uintptr_t short_output_end_ = 0;
  InflateJob* job_ = nullptr;
  bool is_final_block_ = false;
  DeflateTables tables_;
};

/// Decodes the streams in turn, and returns the index of the first whose next token is not short.
template <size_t kCount>
[[gnu::always_inline]] inline size_t decode_short_tokens(Stream* streams) {
  std::array<Cursor, kCount> cursors;
  for (size_t index = 0; index < kCount; ++index) cursors[index] = streams[index].cursor;
  while (true) {
#pragma unroll
    for (size_t index = 0; index < kCount; ++index) {
      if (streams[index].decode_step(cursors[index])) [[likely]]
        continue;
      for (size_t other = 0; other < kCount; ++other) streams[other].cursor = cursors[other];
      return index;
    }
  }
}

/// Takes jobs from the front of `jobs` until one starts. Returns false if none is left.
bool start_next_job(Stream& stream, std::span<InflateJob>& jobs) {
  while (!jobs.empty()) {
    if (stream.start_job(std::exchange(jobs, jobs.subspan(1)).front())) return true;
  }
  return false;
}

/// Runs `count` streams, at most `kCount`, until they and `jobs` have ended.
template <size_t kCount>
void run_streams(Stream* streams, size_t count, std::span<InflateJob> jobs) {
  if (count == kCount) {
    const size_t idle_index = codec::run_vectorized([&] {
      while (true) {
        const size_t index = decode_short_tokens<kCount>(streams);
        if (!streams[index].decode_token() && !start_next_job(streams[index], jobs)) return index;
      }
    });
    streams[idle_index] = streams[--count];
  }
  if constexpr (kCount > 1) run_streams<kCount - 1>(streams, count, jobs);
}

}  // namespace

void inflate_interleaved(std::span<InflateJob> jobs) {
  thread_local const auto streams = std::make_unique<Stream[]>(kMaxStreamCount);
  size_t count = 0;
  while (count < kMaxStreamCount && start_next_job(streams[count], jobs)) ++count;
  run_streams<kMaxStreamCount>(streams.get(), count, jobs);
}

}  // namespace fidelis
