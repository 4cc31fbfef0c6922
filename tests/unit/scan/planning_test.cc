#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "executor/read_sizer.h"
#include "executor/source_choice.h"
#include "query/exec/pipeline/batch_plan.h"
#include "query/exec/pipeline/scan_limits.h"

namespace fidelis {
namespace {

using testing::ElementsAre;
using enum Source;

/// Ranks the sources of a full-size tile.
std::vector<Source> rank_sources(uint32_t site_count, uint32_t sample_count,
                                 std::optional<Layout> layout = {}, bool has_fields = true) {
  proto::Slot slot;
  slot.mutable_primary()->set_size_bytes(256 << 20);
  const TileReadShape shape{1 << 20, 256, site_count, 1, sample_count, has_fields};
  std::vector<Source> sources;
  for (const RankedSource& ranked : rank_tile_sources(slot, shape, layout)) {
    sources.push_back(ranked.source);
  }
  return sources;
}

TEST(SourceChoice, RegionScanFallsBackToTheOtherLayout) {
  EXPECT_THAT(rank_sources(40'000, 256), ElementsAre(kSecondary, kPrimary, kParity, kRecovery));
  EXPECT_EQ(rank_sources(1 << 20, 256).front(), kSecondary);
}

TEST(SourceChoice, SampleScanFallsBackToParity) {
  EXPECT_THAT(rank_sources(1 << 20, 1), ElementsAre(kPrimary, kParity, kSecondary, kRecovery));
}

/// Returns the first source of a tile of 256 samples and 2 bytes a cell, with all 5 fields.
RankedSource choose_source(uint32_t site_count, uint32_t run_count, uint32_t sample_count,
                           double max_decoded_site_count = 1e9) {
  proto::Slot slot;
  slot.mutable_primary()->set_size_bytes(512 << 20);
  return rank_tile_sources(slot,
                           {1 << 20, 256, site_count, run_count, sample_count, true, 5, 1,
                            max_decoded_site_count},
                           {})
      .front();
}

TEST(SourceChoice, NodesDecodeOnlySparseSelections) {
  EXPECT_TRUE(choose_source(1, 1, 256).runs_on_node);
  EXPECT_TRUE(choose_source(300, 10, 256).runs_on_node);
  EXPECT_TRUE(choose_source(500, 1, 8).runs_on_node);
  EXPECT_FALSE(choose_source(4000, 1, 256).runs_on_node);
  EXPECT_FALSE(choose_source(1 << 20, 1, 1).runs_on_node);
}

TEST(SourceChoice, HalfOfTheSamplesAvoidUnitsThatWouldBeDecodedRepeatedly) {
  EXPECT_EQ(choose_source(40'000, 1, 128).source, kPrimary);
  // 250,000 samples under the default memory limit.
  EXPECT_EQ(choose_source(40'000, 1, 128, 170).source, kSecondary);
}

TEST(SourceChoice, ALowMemoryLimitDoesNotMakeNodesDecodeWholeSampleMajorChunks) {
  proto::Slot slot;
  slot.mutable_primary()->set_size_bytes(750 << 10);
  const TileReadShape shape{1500, 256, 450, 1, 256, true, 5, 1, 20};
  EXPECT_EQ(rank_tile_sources(slot, shape, {}).front().source, kSecondary);
}

TEST(SourceChoice, AmplificationIsRelativeToTheFirstSource) {
  const std::vector<RankedSource> ranking = {{kSecondary, 100}, {kPrimary, 1750}};
  EXPECT_EQ(estimate_amplification(ranking, kSecondary), 1);
  EXPECT_EQ(estimate_amplification(ranking, kPrimary), 18);
}

TEST(SourceChoice, ForcedLayoutAndPartialChunkRemoveSources) {
  EXPECT_THAT(rank_sources(1 << 20, 1, Layout::kPositionMajor), ElementsAre(kSecondary));
  EXPECT_THAT(rank_sources(1, 256, Layout::kSampleMajor),
              ElementsAre(kPrimary, kParity, kRecovery));
  EXPECT_THAT(rank_sources(1, 256, {}, false), ElementsAre(kPrimary, kParity, kRecovery));
}

void add_site_group(proto::Manifest& manifest, uint32_t contig_index, int64_t first_position,
                    int64_t max_end) {
  proto::SiteSpan& span = *manifest.add_site_groups()->add_spans();
  span.set_contig_index(contig_index);
  span.set_site_count(100);
  span.set_first_position(first_position);
  span.set_last_position(first_position + 999);
  span.set_max_end(max_end);
}

/// Sample groups of 256; site groups on chr2, on chr1 from 5000, and on chr1 from 0 with a long
/// deletion.
ScanBatch make_batch(uint32_t sample_group_count, std::vector<uint32_t> sample_indexes) {
  auto manifest = std::make_shared<proto::Manifest>();
  manifest->add_contigs()->set_name("chr2");
  manifest->add_contigs()->set_name("chr1");
  manifest->add_format_keys()->set_is_position_major(true);
  for (uint32_t i = 0; i <= sample_group_count; ++i) manifest->add_sample_group_starts(i * 256);
  add_site_group(*manifest, 0, 0, 1000);
  add_site_group(*manifest, 1, 5000, 6000);
  add_site_group(*manifest, 1, 0, 5500);
  ScanBatch batch{manifest, std::move(sample_indexes), {0}};
  for (int site_group = 0; site_group < manifest->site_groups_size(); ++site_group) {
    for (uint32_t i = 0; i <= sample_group_count; ++i) {
      proto::Slot& slot = *batch.slots.emplace_back().mutable_slot();
      slot.set_kind(i < sample_group_count ? proto::SLOT_KIND_TILE : proto::SLOT_KIND_SITE);
      slot.set_site_group_index(site_group);
      slot.set_sample_group_index(i);
    }
  }
  return batch;
}

const ContigIndexes kContigIndexes = {{"chr1", 0}, {"chr2", 1}};

std::vector<uint32_t> plan_site_groups(const std::optional<RegionSet>& regions) {
  const ScanBatch batch = make_batch(1, {0});
  const BatchPlan plan = plan_batch(batch, kContigIndexes, regions).take_value();
  std::vector<uint32_t> site_groups;
  for (const SelectedSpan& span : plan.spans) site_groups.push_back(span.site_group_index);
  return site_groups;
}

TEST(BatchPlan, SpansAreInTheStoresContigOrderAndSelectedByTheirEnds) {
  EXPECT_THAT(plan_site_groups({}), ElementsAre(2, 1, 0));
  EXPECT_THAT(plan_site_groups(RegionSet("chr1", {5499, 5600})), ElementsAre(2, 1));
  EXPECT_THAT(plan_site_groups(RegionSet("chr1", {5500, 5600})), ElementsAre(1));
  EXPECT_THAT(plan_site_groups(RegionSet()), ElementsAre());
}

TEST(BatchPlan, SamplesAreGroupedByTile) {
  const ScanBatch batch = make_batch(3, {1, 255, 512});
  const BatchPlan plan = plan_batch(batch, kContigIndexes, {}).take_value();
  ASSERT_EQ(plan.tiles.size(), 2);
  EXPECT_THAT(plan.tiles[0].sample_indexes, ElementsAre(1, 255));
  EXPECT_THAT(plan.tiles[1].sample_indexes, ElementsAre(0));
  EXPECT_EQ(plan.tiles[1].first_output_sample, 2);
  EXPECT_EQ(plan.groups[0].tile_slots[1]->slot().sample_group_index(), 2);
}

TEST(BatchPlan, MissingSlotIsAnErrorAndNotAGap) {
  ScanBatch batch = make_batch(1, {0});
  batch.slots.erase(batch.slots.begin());
  EXPECT_TRUE(plan_batch(batch, kContigIndexes, {}).has_code(ErrorCode::kCorruption));
}

TEST(ScanLimits, WindowsGrowWithTheCostOfASeek) {
  const ScanBatch batch = make_batch(1, {0});
  std::vector<BatchPlan> plans;
  plans.push_back(plan_batch(batch, kContigIndexes, {}).take_value());
  const BatchLimits limits = choose_scan_limits(plans, uint64_t{4} << 30, 24, 32).batches.front();
  ReadSizer sizer;
  sizer.record_request_cost(16 << 10);
  // One tile and the site chunk.
  EXPECT_EQ(limits.get_window_size(sizer.get_min_tile_read_bytes()), 2 << 20);

  sizer.record_request_cost(256 << 10);
  sizer.record_request_cost(0);
  EXPECT_EQ(limits.get_window_size(sizer.get_min_tile_read_bytes()), 122 << 20);
  EXPECT_EQ(sizer.get_request_page_count(), kMaxReadPageCount);
}

TEST(ScanLimits, StagesOf125FullBatchesStayWithinTheMemoryLimit) {
  constexpr uint64_t kLimitBytes = 1 << 30;
  std::vector<uint32_t> sample_indexes(79 * 256);
  std::iota(sample_indexes.begin(), sample_indexes.end(), 0);
  const ScanBatch batch = make_batch(79, sample_indexes);
  std::vector<BatchPlan> plans;
  while (plans.size() < 125) plans.push_back(plan_batch(batch, kContigIndexes, {}).take_value());
  const ScanLimits limits = choose_scan_limits(plans, kLimitBytes, 1000, 32);
  uint64_t total_bytes = limits.max_output_size_bytes;
  for (const BatchLimits& batch_limits : limits.batches) {
    total_bytes += batch_limits.get_prefetch_size(1 << 20) + batch_limits.max_slab_size_bytes +
                   batch_limits.max_stage_size_bytes;
  }
  EXPECT_LE(total_bytes, kLimitBytes / 2);
  EXPECT_GT(total_bytes, kLimitBytes / 4);
}

}  // namespace
}  // namespace fidelis
