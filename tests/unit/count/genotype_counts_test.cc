#include "operators/genotype_counts.h"

#include <gmock/gmock.h>

#include <random>

#include "operators/tile_counts.h"

namespace fidelis {
namespace {

using testing::ElementsAre;

constexpr int kMissing = -1;
constexpr int kEnd = -2;

/// Returns one site whose samples have `ploidy` of `alleles` each, alternately phased.
template <typename Code>
CellBlock make_cells(ValueType type, uint32_t ploidy, const std::vector<int>& alleles) {
  CellBlock cells{.site_count = 1,
                  .sample_count = static_cast<uint32_t>(alleles.size() / ploidy),
                  .columns = {{.shapes = {{type, ploidy}}}}};
  cells.allocate_rows();
  for (size_t index = 0; index < alleles.size(); ++index) {
    const int code = alleles[index] == kEnd
                         ? std::numeric_limits<Code>::min() + 1
                         : (2 * (alleles[index] + 1)) + static_cast<int>(index % 3 == 0);
    store_unaligned(cells.columns[0].rows[0] + (index * sizeof(Code)), static_cast<Code>(code));
  }
  return cells;
}

GenotypeCounts count_cells(const CellBlock& cells, uint16_t allele_count) {
  GenotypeCounts counts({&allele_count, 1}, true);
  counts.add_genotypes(0, find_field_cells(cells, 0, 0), cells.sample_count, 0);
  return counts;
}

std::vector<int> make_random_alleles(uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<int> alleles(2 * (1 + (random() % 200)));
  for (int& allele : alleles)
    allele = random() % 3 == 0 ? static_cast<int>(random() % 6) + kEnd : 0;
  return alleles;
}

TEST(GenotypeCounts, ClassifiesEveryPloidy) {
  const std::vector<int> alleles = {0,    0,        kEnd,     1,    1,    1,        1,
                                    2,    1,        2,        kEnd, kEnd, kMissing, 1,
                                    kEnd, kMissing, kMissing, kEnd, 9,    0,        kEnd};
  const GenotypeCounts counts = count_cells(make_cells<int8_t>(ValueType::kInt8, 3, alleles), 3);
  EXPECT_EQ(
      counts.sites[0],
      (SiteTally{.called_sample_count = 6, .called_allele_count = 11, .partial_call_count = 2}));
  EXPECT_THAT(counts.alleles, ElementsAre(AlleleTally{6, 1, 1, 1}, AlleleTally{2, 1, 0, 1}));
  EXPECT_THAT(counts.carriers, ElementsAre(ElementsAre(1, 2, 4), ElementsAre(2, 3)));
}

TEST(GenotypeCounts, DiploidInt8PathEqualsTheGeneralOne) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    const std::vector<int> alleles = make_random_alleles(seed);
    const GenotypeCounts expected =
        count_cells(make_cells<int16_t>(ValueType::kInt16, 2, alleles), 3);
    ASSERT_EQ(count_cells(make_cells<int8_t>(ValueType::kInt8, 2, alleles), 3), expected)
        << "seed=" << seed;
    ASSERT_EQ(count_cells(make_cells<int32_t>(ValueType::kInt32, 2, alleles), 3), expected)
        << "seed=" << seed;
  }
}

TEST(TileCounts, RoundTripsAndRefusesAnotherShape) {
  const uint16_t allele_count = 4;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    const CellBlock cells = make_cells<int8_t>(ValueType::kInt8, 2, make_random_alleles(seed));
    const GenotypeCounts expected = count_cells(cells, allele_count);
    proto::TileCounts encoded;
    append_tile_counts(expected, cells.sample_count, encoded);
    GenotypeCounts actual({&allele_count, 1}, true);
    const CountedRectangle rectangle{.site_count = 1, .sample_count = cells.sample_count};
    ASSERT_TRUE(add_tile_counts(encoded, rectangle, actual));
    ASSERT_EQ(actual, expected) << "seed=" << seed;
    encoded.add_homozygous_counts(0);
    ASSERT_TRUE(add_tile_counts(encoded, rectangle, actual).has_code(ErrorCode::kCorruption));
  }
}

}  // namespace
}  // namespace fidelis
