#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>
#include <vector>

#include "model/site_density.h"
#include "query/selection/shard_regions.h"

namespace fidelis {
namespace {

constexpr size_t kGroupSiteCount = 10;

/// Returns the density of one batch with the ascending `positions` on chr1.
proto::SiteDensity measure_positions(const std::vector<int64_t>& positions) {
  proto::Manifest manifest;
  manifest.add_contigs()->set_name("chr1");
  for (size_t first = 0; first < positions.size(); first += kGroupSiteCount) {
    proto::SiteGroup& group = *manifest.add_site_groups();
    group.set_site_count(kGroupSiteCount);
    proto::SiteSpan& span = *group.add_spans();
    span.set_site_count(kGroupSiteCount);
    span.set_first_position(positions[first]);
    span.set_last_position(positions[first + kGroupSiteCount - 1]);
  }
  return measure_site_density(std::array<const proto::Manifest*, 1>{&manifest},
                              std::array{manifest.contigs(0)});
}

bool has_position(const RegionSet& regions, int64_t position) {
  return !find_overlapping_ranges(regions.get_ranges("chr1"), {position, position + 1}).empty();
}

// Regression test for S80. The freezes of earlier versions have exact bounds.
TEST(Shards, StoredBoundsAreCoarsened) {
  const auto coarsen_bounds = [](int64_t position) {
    proto::SiteDensity density;
    proto::ContigDensity& contig = *density.add_contigs();
    contig.set_contig("chr1");
    for (const int64_t bound : {int64_t{3}, int64_t{900}, position, position + 1})
      contig.add_bounds(bound);
    for (const float site_count : {20.0F, 0.0F, 1.0F}) contig.add_site_counts(site_count);
    return coarsen_site_density(density);
  };
  const proto::SiteDensity density = coarsen_bounds(200'000);
  EXPECT_EQ(density.SerializeAsString(), coarsen_bounds(250'000).SerializeAsString());
  EXPECT_TRUE(
      std::ranges::equal(density.contigs(0).bounds(), std::array{0, 65536, 196608, 262144}));
  EXPECT_TRUE(std::ranges::equal(density.contigs(0).site_counts(), std::array{20.0F, 0.0F, 1.0F}));
}

// Regression test for D111.
TEST(Shards, BoundsOfAShortSpanResolveUnitsOf64Records) {
  const auto get_bounds = [](uint32_t site_count) {
    proto::Manifest manifest;
    manifest.add_contigs()->set_name("chr1");
    proto::SiteGroup& group = *manifest.add_site_groups();
    group.set_site_count(site_count);
    proto::SiteSpan& span = *group.add_spans();
    span.set_site_count(site_count);
    span.set_first_position(100);
    span.set_last_position(9900);
    const proto::SiteDensity density = measure_site_density(
        std::array<const proto::Manifest*, 1>{&manifest}, std::array{manifest.contigs(0)});
    const auto& bounds = density.contigs(0).bounds();
    return std::vector<int64_t>(bounds.begin(), bounds.end());
  };
  EXPECT_EQ(get_bounds(63), (std::vector<int64_t>{0, 65536}));
  EXPECT_EQ(get_bounds(64), (std::vector<int64_t>{0, 16384}));
  EXPECT_EQ(get_bounds(192), (std::vector<int64_t>{0, 12288}));
  EXPECT_EQ(get_bounds(640), (std::vector<int64_t>{0, 10240}));
}

TEST(Shards, HaveSimilarSiteCountsAtUnevenDensity) {
  std::mt19937 random(1);
  std::vector<int64_t> positions = {-1};
  while (positions.size() < 200'000) {
    const unsigned max_gap = positions.size() / 30'000 % 2 == 0 ? 4 : 1000;
    positions.push_back(positions.back() + static_cast<int64_t>(random() % max_gap));
  }
  const proto::SiteDensity density = measure_positions(positions);
  EXPECT_LE(density.contigs(0).site_counts_size(), 8193);
  RegionSet::RangesByContig exons;
  for (int64_t start = 0; start < positions.back(); start += 900)
    exons["chr1"].push_back({start, start + 200});
  for (const RegionSet& regions : {RegionSet("chr1", {}), RegionSet(exons)}) {
    const auto count_sites = [&](const RegionSet& part) {
      return std::ranges::count_if(positions,
                                   [&](int64_t position) { return has_position(part, position); });
    };
    const int64_t expected_count = count_sites(regions);
    int64_t total_count = 0;
    for (Shard shard{.count = 16}; shard.number <= shard.count; ++shard.number) {
      const int64_t site_count = count_sites(cut_shard_regions(density, regions, shard));
      EXPECT_LT(std::abs((site_count * shard.count) - expected_count), expected_count / 20);
      EXPECT_TRUE(shard.number == 1 || has_position(regions, shard.start_position - 1));
      total_count += site_count;
    }
    EXPECT_EQ(total_count, expected_count);
  }
}

}  // namespace
}  // namespace fidelis
