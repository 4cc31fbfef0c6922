#include "operators/sample_sums.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "matrix/genotype_code.h"

namespace fidelis {
namespace {

constexpr uint32_t kSampleCount = 150;
constexpr uint32_t kAlleleCount = 3;
constexpr uint32_t kMaxPloidy = 4;

using Call = std::vector<int32_t>;

/// Most calls are diploid, and have no allele but REF and ALT 1.
Call make_call(std::mt19937& generator) {
  Call call(generator() % 4 == 0 ? 1 + (generator() % kMaxPloidy) : 2);
  for (int32_t& allele : call) {
    allele = static_cast<int32_t>(generator() % 2);
    if (generator() % 10 == 0) allele = generator() % 2 == 0 ? -1 : 2;
  }
  return call;
}

void add_expected_call(const Call& call, int32_t allele, const RowWeight& weight,
                       bool computes_scores, size_t sample, SampleSums& sums) {
  using enum SampleColumn;
  if (std::ranges::count(call, -1) > 0) return;
  const int64_t copy_count = std::ranges::count(call, allele);
  const int64_t ploidy = std::ssize(call);
  const auto add_value = [&](SampleColumn column, int64_t value) {
    sums.get_column(column)[sample] += value;
  };
  add_value(kCalled, weight.call_weight);
  add_value(kScore, weight.reference_score + (weight.alternate_score * 2 * copy_count / ploidy));
  if (computes_scores || copy_count == 0) return;
  if (ploidy == 1) return add_value(kHemizygous, 1);
  add_value(copy_count == ploidy ? kHomozygous : kHeterozygous, 1);
  for (const auto [flag, column] :
       {std::pair(kTransitionFlag, kTransition), std::pair(kTransversionFlag, kTransversion),
        std::pair(kIndelFlag, kIndel), std::pair(kSingletonFlag, kSingleton)}) {
    add_value(column, (weight.allele_flags & flag) != 0 ? 1 : 0);
  }
}

TEST(SampleSums, EqualALoopOverCallsOfAnyPloidy) {
  for (const bool computes_scores : {false, true}) {
    std::mt19937 generator(1);
    TileSummer summer(kSampleCount, computes_scores);
    SampleSums expected(kSampleCount);
    GenotypePacker packer;
    for (int row_index = 0; row_index < 600; ++row_index) {
      const auto allele = static_cast<int32_t>(1 + (generator() % 2));
      const auto make_score = [&] {
        return computes_scores ? int64_t(generator()) - INT32_MAX : 0;
      };
      const RowWeight weight{2, static_cast<uint32_t>(generator() % 16), make_score(),
                             make_score()};
      Bytes cells(size_t{kSampleCount} * kMaxPloidy, kEndOfVectorInt8);
      for (size_t sample = 0; sample < kSampleCount; ++sample) {
        const Call call = make_call(generator);
        for (size_t index = 0; index < call.size(); ++index)
          cells[(sample * kMaxPloidy) + index] = encode_allele(call[index]);
        add_expected_call(call, allele, weight, computes_scores, sample, expected);
      }
      summer.add_row(
          packer.pack_row({{ValueType::kInt8, kMaxPloidy}, cells}, kSampleCount, kAlleleCount),
          allele, kAlleleCount, weight);
    }
    SampleSums actual(1 + kSampleCount);
    ASSERT_TRUE(actual.add_result(summer.take_sums().encode_result(), 1, kSampleCount));
    for (size_t index = 0; index < kSampleColumnCount; ++index) {
      const auto column = static_cast<SampleColumn>(index);
      EXPECT_EQ(actual.get_sum(column, 0), 0);
      for (size_t sample = 0; sample < kSampleCount; ++sample)
        ASSERT_EQ(actual.get_sum(column, 1 + sample), expected.get_sum(column, sample)) << index;
    }
  }
}

TEST(SampleSums, ResultOfOtherSamplesIsRefused) {
  SampleSums sums(3);
  sums.get_column(SampleColumn::kCalled)[1] = 7;
  const Bytes result = sums.encode_result();
  EXPECT_FALSE(SampleSums(4).add_result(result, 0, 4));
  EXPECT_FALSE(SampleSums(3).add_result(ByteSpan(result).first(result.size() - 1), 0, 3));
}

}  // namespace
}  // namespace fidelis
