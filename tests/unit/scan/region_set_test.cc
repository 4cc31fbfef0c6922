#include "model/region_set.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace fidelis {
namespace {

using testing::ElementsAre;

std::vector<std::string> format_intervals(const std::vector<proto::Interval>& intervals) {
  std::vector<std::string> texts;
  for (const proto::Interval& interval : intervals) {
    texts.push_back(interval.contig() + ":" + std::to_string(interval.start()) + "-" +
                    std::to_string(interval.end()));
  }
  return texts;
}

TEST(RegionSet, SortsAndMergesOverlappingAndAdjacentRanges) {
  const RegionSet regions(
      RegionSet::RangesByContig{{"chr1", {{50, 60}, {10, 30}, {12, 14}, {30, 35}, {40, 40}}}});
  EXPECT_THAT(regions.get_ranges("chr1"),
              ElementsAre(PositionRange{10, 35}, PositionRange{50, 60}));
  EXPECT_TRUE(regions.get_ranges("chr2").empty());
}

TEST(RegionSet, RangeFromTheContigStartIncludesPositionZeroRecords) {
  const RegionSet regions("chr1", {0, 5});
  EXPECT_EQ(find_overlapping_ranges(regions.get_ranges("chr1"), {-1, 0}).size(), 1);
  EXPECT_THAT(format_intervals(regions.make_coarse_intervals(0)), ElementsAre("chr1:0-5"));
}

TEST(RegionSet, CoarseningClosesTheSmallestGapsAndNamesEveryContig) {
  const RegionSet regions(RegionSet::RangesByContig{
      {"chr1", {{10, 20}, {22, 30}, {1000, 1010}}}, {"chr2", {{5, 6}, {16, 17}}}, {"chr3", {}}});
  EXPECT_THAT(format_intervals(regions.make_coarse_intervals(1)),
              ElementsAre("chr1:10-30", "chr1:1000-1010", "chr2:5-17", "chr3:0-1"));
  EXPECT_EQ(regions.make_coarse_intervals(3).size(), 6);
}

TEST(RegionSet, OverlapIsHalfOpen) {
  const PositionRange ranges[] = {{10, 20}, {30, 40}};
  EXPECT_TRUE(find_overlapping_ranges(ranges, {20, 30}).empty());
  EXPECT_EQ(find_overlapping_ranges(ranges, {19, 30}).size(), 1);
  EXPECT_EQ(find_overlapping_ranges(ranges, {19, 31}).size(), 2);
}

}  // namespace
}  // namespace fidelis
