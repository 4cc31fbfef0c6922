#include <gtest/gtest.h>
#include <zlib.h>

#include <algorithm>
#include <optional>
#include <random>

#include "codec/simd/dispatch.h"
#include "vcf/input/interleaved_inflater.h"

namespace fidelis {
namespace {

using codec::SimdLevel;

constexpr int kRawWindowBits = -15;
/// zlib then ends a block after about 500 tokens.
constexpr int kShortBlockMemoryLevel = 3;
constexpr int kDefaultMemoryLevel = 8;

/// Skewed literals, whose rare values get long codewords, and matches of every length and distance.
Bytes generate_content(std::mt19937& random, size_t size_bytes) {
  Bytes content;
  while (content.size() < size_bytes) {
    if (content.empty() || random() % 3 != 0) {
      content.push_back(random() % (1U << std::countr_zero(random() | 256U)));
      continue;
    }
    const size_t distance = 1 + random() % std::min<size_t>(content.size(), 1U << random() % 16);
    for (size_t count = 3 + random() % (1U << random() % 10); count > 0; --count)
      content.push_back(content[content.size() - distance]);
  }
  content.resize(size_bytes);
  return content;
}

Buffer deflate_bytes(Bytes content, int level, int memory_level = kDefaultMemoryLevel,
                     int strategy = Z_DEFAULT_STRATEGY) {
  Bytes output(2 * content.size() + 64);
  z_stream stream{.next_in = content.data(),
                  .avail_in = static_cast<uInt>(content.size()),
                  .next_out = output.data(),
                  .avail_out = static_cast<uInt>(output.size())};
  EXPECT_EQ(deflateInit2(&stream, level, Z_DEFLATED, kRawWindowBits, memory_level, strategy), Z_OK);
  EXPECT_EQ(deflate(&stream, Z_FINISH), Z_STREAM_END);
  deflateEnd(&stream);
  return Buffer::copy_from(std::span(output).first(stream.total_out));
}

/// Returns the content if zlib accepts all of `input` as a stream of `size_bytes`.
std::optional<Bytes> inflate_with_zlib(const Buffer& input, size_t size_bytes) {
  Bytes output(size_bytes);
  z_stream stream{.next_in = input.data(),
                  .avail_in = static_cast<uInt>(input.size()),
                  .next_out = output.data(),
                  .avail_out = static_cast<uInt>(output.size())};
  EXPECT_EQ(inflateInit2(&stream, kRawWindowBits), Z_OK);
  const bool is_valid =
      inflate(&stream, Z_FINISH) == Z_STREAM_END && stream.avail_in == 0 && stream.avail_out == 0;
  inflateEnd(&stream);
  return is_valid ? std::optional(output) : std::nullopt;
}

struct TestStream {
  Buffer input;
  size_t content_size_bytes;
};

/// Returns the content of each complete job. Fails the test if a job writes outside its output.
std::vector<std::optional<Bytes>> inflate_streams(std::span<const TestStream> streams) {
  constexpr size_t kGuardSizeBytes = 64;
  constexpr uint8_t kGuardByte = 0xa5;
  std::vector<Bytes> outputs;
  std::vector<InflateJob> jobs;
  for (const auto& [input, size_bytes] : streams) {
    Bytes& output = outputs.emplace_back(size_bytes + 2 * kGuardSizeBytes, kGuardByte);
    jobs.push_back({input.get_span(), std::span(output).subspan(kGuardSizeBytes, size_bytes)});
  }
  inflate_interleaved(jobs);
  std::vector<std::optional<Bytes>> contents(jobs.size());
  for (size_t index = 0; index < jobs.size(); ++index) {
    const MutableByteSpan output = jobs[index].output;
    if (jobs[index].is_complete) contents[index].emplace(output.begin(), output.end());
    std::ranges::fill(output, kGuardByte);
    EXPECT_EQ(std::ranges::count(outputs[index], kGuardByte), std::ssize(outputs[index]));
  }
  return contents;
}

TEST(InterleavedInflater, AnyNumberOfStreamsWithDynamicCodesCompletes) {
  std::mt19937 random(1);
  std::vector<TestStream> streams;
  std::vector<std::optional<Bytes>> expected;
  for (int level = 1; level <= 9; ++level) {
    const Bytes content = generate_content(random, 20000 + random() % 45000);
    streams.push_back({deflate_bytes(content, level), content.size()});
    expected.emplace_back(content);
    for (const SimdLevel simd_level :
         {SimdLevel::kBaseline, SimdLevel::kAvx2, SimdLevel::kAvx512}) {
      limit_simd_level(simd_level);
      EXPECT_EQ(inflate_streams(streams), expected) << "stream_count=" << streams.size();
    }
  }
}

TEST(InterleavedInflater, OtherStreamsStayIncompleteAndDoNotStopTheNextOnes) {
  std::mt19937 random(2);
  const Bytes content = generate_content(random, 30000);
  const Buffer valid = deflate_bytes(content, 6);
  const TestStream streams[] = {
      {deflate_bytes(content, Z_NO_COMPRESSION), content.size()},
      {deflate_bytes(content, 6, kDefaultMemoryLevel, Z_FIXED), content.size()},
      {deflate_bytes({}, 6), 0},
      {valid.get_slice(0, 0), content.size()},
      {valid.get_slice(0, valid.size() - 1), content.size()},
      {valid, content.size() - 1},
      {valid, content.size() + 1},
      {valid, content.size()}};
  std::vector<std::optional<Bytes>> expected(std::size(streams));
  expected.back() = content;
  EXPECT_EQ(inflate_streams(streams), expected);
}

TEST(InterleavedInflater, DamagedStreamCompletesOnlyWithTheContentThatZlibReads) {
  std::mt19937 random(3);
  const Bytes content = generate_content(random, 30000);
  const Buffer valid = deflate_bytes(content, 6, kShortBlockMemoryLevel);
  std::vector<TestStream> streams;
  for (size_t offset = 0; offset < valid.size(); offset += 1 + offset / 256) {
    streams.push_back({Buffer::copy_from(valid.get_span()), content.size()});
    streams.back().input.data()[offset] ^= 1U << random() % 8;
  }
  const std::vector<std::optional<Bytes>> contents = inflate_streams(streams);
  size_t complete_count = 0;
  for (size_t index = 0; index < streams.size(); ++index) {
    if (!contents[index]) continue;
    ++complete_count;
    EXPECT_EQ(contents[index], inflate_with_zlib(streams[index].input, content.size())) << index;
  }
  EXPECT_GT(complete_count, 0);
  EXPECT_LT(complete_count, streams.size());
}

}  // namespace
}  // namespace fidelis
