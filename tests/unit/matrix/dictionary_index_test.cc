#include <gtest/gtest.h>

#include "model/header_line.h"

namespace fidelis {
namespace {

TEST(DictionaryIndex, IgnoresTheOrderAndTheValuesOfOtherAttributes) {
  constexpr std::string_view kHeader =
      "##fileformat=VCFv4.4\n"
      "##FORMAT=<ID=END,Number=1,IDX=1>\n"
      "##INFO=<ID=A,Description=\"a \\\",ID=END,\",IDX=2>\n"
      "##INFO=<Values=[a,ID=END,b],ID=B,IDX=3>\n"
      "##INFO=<Source=5\",Number=1,ID=END,IDX=4>\n";
  EXPECT_EQ(find_dictionary_index(kHeader, "INFO", "END"), 4);
  EXPECT_EQ(find_dictionary_index(kHeader, "INFO", "B"), 3);
  EXPECT_EQ(find_dictionary_index(kHeader, "FILTER", "END"), std::nullopt);
}

}  // namespace
}  // namespace fidelis
