#include "matrix/sample_phases.h"

#include <gtest/gtest.h>

#include "matrix/genotype_code.h"

namespace fidelis {
namespace {

using namespace std::string_literals;

google::protobuf::RepeatedField<uint32_t> make_indexes(std::initializer_list<uint32_t> indexes) {
  return {indexes.begin(), indexes.end()};
}

TEST(SamplePhases, OnlyPairsOfCalledAllelesCount) {
  constexpr uint8_t kEnd = kEndOfVectorInt8;
  std::string phases(5, '\0');
  // 0|1, 0/1, 0/., a haploid call, and .|1.
  const Bytes diploid = {2, 5, 2, 4, 2, 0, 2, kEnd, 0, 5};
  add_call_phases({{ValueType::kInt8, 2}, diploid}, phases);
  EXPECT_EQ(phases, "\1\2\0\0\0"s);
  // No call, 0|0|0, 0|0/0, 0|0, and a haploid call.
  const Bytes triploid = {0, 0, 0, 2, 3, 3, 2, 3, 2, 2, 3, kEnd, 2, kEnd, kEnd};
  add_call_phases({{ValueType::kInt8, 3}, triploid}, phases);
  EXPECT_EQ(phases, "\1\2\2\1\0"s);
}

TEST(SamplePhases, PartOfAnEarlierVersionIsUnphased) {
  std::string phases = compact_phases({});
  merge_phases("\0\2\0"s, phases);
  merge_phases("\1", phases);
  EXPECT_EQ(phases, "\1\2\1");
  merge_phases("", phases);
  merge_phases("\1\1\0"s, phases);
  EXPECT_EQ(compact_phases(phases), "\2");
}

TEST(SamplePhases, ManifestListsSamplesOnlyIfAWithdrawalCanChangeTheFlag) {
  for (const std::string& phases : {"\1\1"s, "\2\2"s, "\0\2"s}) {
    proto::Manifest manifest;
    set_manifest_phases(phases, manifest);
    EXPECT_TRUE(manifest.sample_phases().empty());
    EXPECT_EQ(is_fully_phased(manifest, make_indexes({0})), phases == "\1\1");
  }
  proto::Manifest manifest;
  set_manifest_phases("\2\1\0"s, manifest);
  EXPECT_FALSE(manifest.is_fully_phased());
  EXPECT_TRUE(is_fully_phased(manifest, make_indexes({0})));
  EXPECT_FALSE(is_fully_phased(manifest, make_indexes({1, 0})));
}

}  // namespace
}  // namespace fidelis
