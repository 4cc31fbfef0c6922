#include <gtest/gtest.h>

#include "formats/vcf/bcf_encoder.h"
#include "formats/vcf/value_text.h"

namespace fidelis {
namespace {

TEST(OutputLimits, BcfRecordOf2GiBIsRefused) {
  const OutputHeader header{.contig_names = {"1"}, .sample_names = {"A", "B"}};
  const uint8_t unread_cell = 0;
  const auto append_record = [&](uint32_t cell_size) {
    OutputBuffer output;
    return append_bcf_record(header,
                             {.fields = {{1, {ValueType::kChar, cell_size}}},
                              .run_sample_counts = {2},
                              .runs = {{&unread_cell}}},
                             output);
  };
  EXPECT_TRUE(append_record((1U << 30) - 100).is_ok());
  EXPECT_TRUE(append_record(1U << 30).has_code(ErrorCode::kUnsupported));
}

TEST(OutputLimits, StoredLineEndsAndTabsStayInTheirColumn) {
  const FieldShape shape{ValueType::kChar, 4};
  Bytes text(get_max_text_size(shape));
  uint8_t* const end =
      ValueTextWriter().write_vector(text.data(), '=', shape, view_as_bytes("a\r\n\t").data());
  EXPECT_EQ(std::string(text.data(), end), "=a%0D%0A%09");
}

}  // namespace
}  // namespace fidelis
