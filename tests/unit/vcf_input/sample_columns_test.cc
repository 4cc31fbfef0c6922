#include <gtest/gtest.h>

#include <string>

#include "formats/vcf/input/text_values.h"

namespace fidelis {
namespace {

/// The columns are classified 64 characters at a time, so each case is tried at every offset.
constexpr size_t kMaxPaddingSize = 130;

TEST(SampleColumnsTest, UnusualValuesAreFoundAtEveryOffset) {
  for (size_t size = 0; size <= kMaxPaddingSize; ++size) {
    const std::string padding = size == 0 ? "" : std::string(size, 'x') + '\t';
    for (const char* cell : {"1234567890", "|0/1", "1:,2", "/1", "-", "+.5", "1e5", "1.E5", "0x10",
                             "", "1:", "1::2", "0|1:1,,2", "1,"}) {
      EXPECT_TRUE(summarize_sample_columns(padding + cell).has_unusual_values) << size << cell;
    }
    for (const char* cell : {"123456789,123456789", "0|1:1,.,2", "-1", "+1", "e", "he", "1.5"}) {
      EXPECT_FALSE(summarize_sample_columns(padding + cell).has_unusual_values) << size << cell;
    }
  }
}

TEST(SampleColumnsTest, EachFieldIsPaddedToItsLongestValue) {
  for (size_t size = 4; size <= kMaxPaddingSize; ++size) {
    const SampleColumnSummary summary =
        summarize_sample_columns(std::string(size, 'x') + ":1,2,3,4,5\t.:1:0/1\t.");
    EXPECT_EQ(summary.sample_count, 3);
    EXPECT_EQ(summary.max_decoded_size_bytes, 3 * ((size + 1) + (5 + 2) * sizeof(int32_t)));
  }
}

}  // namespace
}  // namespace fidelis
