#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>

#include "formats/direct_writer.h"
#include "formats/vcf/record_writer.h"

namespace fidelis {
namespace {

/// Returns text whose period divides no buffer size.
std::string make_text(size_t size_bytes) {
  std::string pattern;
  for (int number = 0; number < 1001; ++number) pattern += std::to_string(number);
  std::string text((size_bytes / pattern.size() + 1) * pattern.size(), '\0');
  fill_repetitions(view_as_bytes(pattern), {reinterpret_cast<uint8_t*>(text.data()), text.size()});
  text.resize(size_bytes);
  return text;
}

class DirectOutputTest : public testing::Test {
 protected:
  std::string get_path() const { return fmt::format("/proc/self/fd/{}", file_.get_descriptor()); }

  std::string read_output() const {
    std::string text(*file_.get_size(), '\0');
    EXPECT_TRUE(file_.read_at(0, {reinterpret_cast<uint8_t*>(text.data()), text.size()}));
    return text;
  }

  Status write_directly(std::string_view text, size_t offset) const {
    DirectWriter writer(file_.get_descriptor(), "output", offset);
    constexpr size_t kSpanBytes = 1'000'003;
    for (; offset < text.size(); offset += kSpanBytes)
      FIDELIS_TRY(writer.write_spans({{view_as_bytes(text.substr(offset, kSpanBytes))}}));
    return writer.finish_writes();
  }

  const File file_ = File::create_temporary(testing::TempDir()).take_value();
};

TEST_F(DirectOutputTest, DescriptorContinuesAtTheEndWithItsFlags) {
  constexpr size_t kBufferBytes = DirectWriter::kBufferBytes;
  for (const auto [offset, size_bytes] : std::initializer_list<std::pair<size_t, size_t>>{
           {0, 0}, {5, 9}, {0, kBufferBytes}, {70'001, (2 * kBufferBytes) + 200'001}}) {
    const std::string expected = make_text(size_bytes);
    ASSERT_EQ(ftruncate(file_.get_descriptor(), 0), 0);
    ASSERT_TRUE(file_.write_at(0, view_as_bytes(expected).first(offset)));
    ASSERT_TRUE(write_directly(expected, offset));
    EXPECT_TRUE(read_output() == expected) << size_bytes;
    EXPECT_EQ(lseek(file_.get_descriptor(), 0, SEEK_CUR), static_cast<off_t>(size_bytes));
    EXPECT_EQ(fcntl(file_.get_descriptor(), F_GETFL) & O_DIRECT, 0);
  }
}

TEST_F(DirectOutputTest, FailedWriteIsReportedAndLeavesAPrefix) {
  const std::string text = make_text(3 * DirectWriter::kBufferBytes);
  constexpr size_t kLimitBytes = DirectWriter::kBufferBytes + 100'001;
  rlimit previous_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &previous_limit), 0);
  const rlimit limit{kLimitBytes, previous_limit.rlim_max};
  const auto previous_handler = std::signal(SIGXFSZ, SIG_IGN);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
  const Status status = write_directly(text, 0);
  setrlimit(RLIMIT_FSIZE, &previous_limit);
  std::signal(SIGXFSZ, previous_handler);
  EXPECT_TRUE(status.has_code(ErrorCode::kIoError));
  EXPECT_TRUE(read_output() == text.substr(0, kLimitBytes));
}

TEST_F(DirectOutputTest, BcfGetsItsLastByteAndItsVersionAfterTheDirectWrites) {
  std::string expected = "BCF\2\2";
  RecordWriter writer(OutputFile::open_path(get_path()).take_value(), {.is_bcf = true},
                      /*max_cached_bytes=*/1000);
  OutputBuffer header;
  header.append_text(expected);
  ASSERT_TRUE(writer.write_header(header));
  const std::string block = make_text(DirectWriter::kBufferBytes / 2);
  for (int index = 0; index < 4; ++index) {
    OutputBuffer buffer;
    buffer.append_reference(view_as_bytes(block));
    ASSERT_TRUE(writer.write_records({std::move(buffer)}));
    expected += block;
  }
  EXPECT_EQ(read_output()[3], '\0');
  ASSERT_TRUE(writer.finish_output({}));
  EXPECT_TRUE(read_output() == expected);
}

}  // namespace
}  // namespace fidelis
