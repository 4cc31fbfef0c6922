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

TEST(DictionaryIndex, ListsBothDeclarationsOfAMisreadFilter) {
  constexpr std::string_view kHeader =
      "##FILTER=<ID=DP<10,Description= \"DP >= 10\",IDX=1>\n"
      "##FILTER=<ID=DP<10,Description=\"Not declared in the input\",IDX=2>\n";
  EXPECT_EQ(list_dictionary_indexes(kHeader, "FILTER", "DP<10"), std::vector<int32_t>({1, 2}));
}

}  // namespace
}  // namespace fidelis
