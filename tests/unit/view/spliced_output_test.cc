#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <thread>

#include "formats/vcf/record_writer.h"

namespace fidelis {
namespace {

/// Appends a line of `count` cells to both.
void append_line(size_t line_index, size_t count, OutputBuffer& buffer, std::string& expected) {
  const std::string cell = fmt::format("\t{}", line_index);
  buffer.append_text("site");
  buffer.append_repetitions(view_as_bytes(cell), count);
  buffer.append_text("\n");
  expected += "site";
  for (size_t index = 0; index < count; ++index) expected += cell;
  expected += '\n';
}

class SplicedOutputTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(pipe(descriptors_.data()), 0); }
  void TearDown() override { close(descriptors_[0]); }

  /// Writes `line_count` blocks with a pattern each, and closes the pipe. Returns their text.
  std::string write_lines(size_t line_count, size_t cell_count) {
    RecordWriter writer(
        OutputFile::open_path(fmt::format("/proc/self/fd/{}", descriptors_[1])).take_value(), {});
    close(descriptors_[1]);
    std::string expected;
    for (size_t index = 0; index < line_count; ++index) {
      OutputBuffer buffer;
      append_line(index, cell_count + index, buffer, expected);
      EXPECT_TRUE(writer.write_records(writer.prepare_records(std::move(buffer))));
    }
    EXPECT_TRUE(writer.finish_output({}));
    return expected;
  }

  std::string read_pipe() {
    std::string text;
    std::array<char, 10'000> bytes;
    for (ssize_t size = 0; (size = read(descriptors_[0], bytes.data(), bytes.size())) > 0;)
      text.append(bytes.data(), size);
    return text;
  }

  std::array<int, 2> descriptors_{};
};

TEST_F(SplicedOutputTest, BytesOutliveTheirWriter) {
  const std::string expected = write_lines(1, 10'000);
  SplicedRepetitions later_repetitions;
  OutputBuffer later_buffer;
  later_buffer.append_repetitions(view_as_bytes("other"), 10'000);
  later_repetitions.list_spans(later_buffer);
  EXPECT_EQ(read_pipe(), expected);
}

TEST_F(SplicedOutputTest, MorePatternsThanSlotsKeepTheirBytes) {
  std::string actual;
  std::jthread reader([&] { actual = read_pipe(); });
  const std::string expected = write_lines(150, 20'000);
  reader.join();
  EXPECT_TRUE(actual == expected);
}

TEST(SplicedRepetitions, LeaveTheLastByteOfARecordToTheCopy) {
  // A whole number of pieces, so that no remainder follows them.
  constexpr size_t kSizeBytes = 3 * OutputBuffer::kMaxPeriodicBytes;
  OutputBuffer buffer;
  buffer.append_repetitions(view_as_bytes("ab"), kSizeBytes / 2);
  SplicedRepetitions repetitions;
  const std::vector<ByteSpan> spans = repetitions.list_spans(buffer);
  size_t spliced_bytes = 0;
  for (const ByteSpan span : spans)
    spliced_bytes += repetitions.contains_address(span.data()) ? span.size() : 0;
  EXPECT_EQ(spliced_bytes, kSizeBytes - 1);
  EXPECT_FALSE(repetitions.contains_address(spans.back().data()));
  EXPECT_EQ(view_as_text(spans.back()), "b");
}

}  // namespace
}  // namespace fidelis
