#include "ingest/geometry.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <span>

#include "base/random.h"
#include "ingest/ingest_options.h"

namespace fidelis {
namespace {

constexpr uint64_t kMebibyte = 1 << 20;

GeometryParameters make_parameters(uint32_t sample_count, uint32_t machine_count,
                                   std::optional<uint64_t> input_size_bytes) {
  return {.sample_count = sample_count,
          .machine_count = machine_count,
          .data_slot_count = std::min(17U, machine_count - 6),
          .input_size_bytes = input_size_bytes,
          .cell_size_bytes = 12,
          .max_tile_size_bytes = 1024 * kMebibyte};
}

/// Returns the extent sizes for blocks of 256 sites that compress to about a third of their input.
std::vector<double> cut_batch(const GeometryParameters& parameters, uint64_t input_size_bytes,
                              uint64_t block_count) {
  SiteGroupCutter cutter(parameters, choose_sample_groups(parameters).size() - 1);
  const double block_input_bytes = static_cast<double>(input_size_bytes) / block_count;
  std::vector<double> extent_sizes = {0};
  for (uint64_t block = 0; block < block_count; ++block) {
    const double ratio = (900 + (mix_bits(block) % 200)) / 3000.0;
    const auto size_bytes = static_cast<uint64_t>(block_input_bytes * ratio);
    extent_sizes.back() += static_cast<double>(size_bytes) / parameters.sample_count;
    if (cutter.add_block(256, size_bytes, block_input_bytes)) extent_sizes.push_back(0);
  }
  if (extent_sizes.back() == 0) extent_sizes.pop_back();
  return extent_sizes;
}

TEST(Geometry, SampleGroupsCoverAllSamplesInEqualSizes) {
  for (const uint32_t sample_count : {1U, 50U, 257U, 1000U, 20000U, 100000U}) {
    const std::vector<uint32_t> starts =
        choose_sample_groups(make_parameters(sample_count, 24, std::nullopt));
    std::vector<uint32_t> sizes(starts.size());
    std::adjacent_difference(starts.begin(), starts.end(), sizes.begin());
    const auto [min_size, max_size] = std::ranges::minmax(std::span(sizes).subspan(1));
    EXPECT_EQ(starts.front(), 0);
    EXPECT_EQ(starts.back(), sample_count);
    EXPECT_LE(max_size, std::min(256U, min_size + 1));
    EXPECT_EQ(sizes.back(), max_size);
  }
}

TEST(Geometry, RotatingDisksChangeOnlyTheExtentsOfALargeBatch) {
  for (const uint64_t input_bytes : {20'000 * kMebibyte, 4'000'000 * kMebibyte}) {
    const GeometryParameters flash = make_parameters(2000, 24, input_bytes);
    GeometryParameters rotating = flash;
    rotating.has_rotating_disks = true;
    EXPECT_EQ(choose_sample_groups(rotating), choose_sample_groups(flash));
    EXPECT_NEAR(
        cut_batch(rotating, input_bytes, 100'000)[0] / cut_batch(flash, input_bytes, 100'000)[0],
        input_bytes > 20'000 * kMebibyte ? 4 : 1, 0.2);
  }
}

TEST(Geometry, FullBatchHasTilesOf256SamplesByOneMebibyte) {
  constexpr uint64_t kInputBytes = 36'000'000 * kMebibyte;
  const GeometryParameters parameters = make_parameters(20000, 400, kInputBytes);
  EXPECT_EQ(choose_sample_groups(parameters).size() - 1, 79);
  for (const double size_bytes : cut_batch(parameters, kInputBytes, 2'000'000)) {
    ASSERT_NEAR(size_bytes, kMebibyte, 0.03 * kMebibyte);
  }
}

TEST(Geometry, SmallBatchSpreadsOverTheMachinesInBothDirections) {
  constexpr uint64_t kInputBytes = 20000 * kMebibyte;
  const GeometryParameters parameters = make_parameters(2000, 24, kInputBytes);
  // 24 groups would have 83 samples each, which the codec pads to 128.
  EXPECT_EQ(choose_sample_groups(parameters).size() - 1, 32);
  EXPECT_EQ(choose_sample_groups(make_parameters(3000, 24, kInputBytes)).size() - 1, 24);
  const std::vector<double> extent_sizes = cut_batch(parameters, kInputBytes, 4000);
  EXPECT_GE(extent_sizes.size(), 23);
  EXPECT_LE(std::ranges::max(extent_sizes), 1.03 * std::ranges::min(extent_sizes));
}

TEST(Geometry, WideBatchOnALargeClusterGetsNarrowTilesFirst) {
  constexpr uint64_t kInputBytes = 12000 * kMebibyte;
  const GeometryParameters parameters = make_parameters(20480, 400, kInputBytes);
  EXPECT_EQ(choose_sample_groups(parameters).size() - 1, 320);
  EXPECT_GE(std::ranges::min(cut_batch(parameters, kInputBytes, 400)), 128 << 10);
}

TEST(Geometry, ExtentsShrinkUntilEachMachineHasATile) {
  const auto count_site_groups = [](uint32_t machine_count) {
    constexpr uint64_t kInputBytes = 2500 * kMebibyte;
    return cut_batch(make_parameters(2048, machine_count, kInputBytes), kInputBytes, 800).size();
  };
  // The batch has 32 sample groups, and 416 KiB per sample.
  EXPECT_NEAR(count_site_groups(32), 3, 1);
  EXPECT_NEAR(count_site_groups(256), 8, 1);
  EXPECT_NEAR(count_site_groups(1000), 13, 1);
}

TEST(Geometry, GenotypesAloneKeepFullSampleGroups) {
  GeometryParameters parameters = make_parameters(2048, 24, 9000 * kMebibyte);
  parameters.cell_size_bytes = 2;
  EXPECT_EQ(choose_sample_groups(parameters).size() - 1, 8);
}

TEST(Geometry, SmallBatchOfGenotypesFillsStripesWithWideTiles) {
  const auto count_groups = [](uint32_t sample_count, uint64_t input_bytes) {
    GeometryParameters parameters = make_parameters(sample_count, 24, input_bytes);
    parameters.cell_size_bytes = 2;
    return choose_sample_groups(parameters).size() - 1;
  };
  EXPECT_EQ(count_groups(20000, 30 * kMebibyte), 16);
  EXPECT_EQ(count_groups(100000, 30 * kMebibyte), 50);
  EXPECT_EQ(count_groups(20000, 300'000 * kMebibyte), 79);
}

TEST(Geometry, FewSamplesStillFillWholeStripes) {
  for (const uint64_t input_bytes : {6 * kMebibyte, 300 * kMebibyte}) {
    EXPECT_EQ(cut_batch(make_parameters(50, 24, input_bytes), input_bytes, 1000).size() % 17, 0);
  }
}

TEST(Geometry, TinyBatchIsOneTile) {
  EXPECT_EQ(cut_batch(make_parameters(3, 24, 20000), 20000, 10).size(), 1);
}

TEST(Geometry, ExtentsOfAPipeGrowToTheFullSize) {
  const std::vector<double> extent_sizes =
      cut_batch(make_parameters(1000, 24, std::nullopt), 600'000 * kMebibyte, 200'000);
  EXPECT_LE(extent_sizes.front(), 256 << 10);
  EXPECT_NEAR(extent_sizes[extent_sizes.size() - 2], kMebibyte, 0.05 * kMebibyte);
}

TEST(Geometry, SettingsOverrideTheDefaults) {
  constexpr uint64_t kInputBytes = 120'000 * kMebibyte;
  GeometryParameters parameters = make_parameters(1000, 24, kInputBytes);
  parameters.samples_per_tile = 128;
  parameters.extent_size_bytes = 4 * kMebibyte;
  EXPECT_EQ(choose_sample_groups(parameters).size() - 1, 8);
  EXPECT_EQ(cut_batch(parameters, kInputBytes, 100'000).size(), 10);
}

TEST(Geometry, SiteCountOfAGroupIsBounded) {
  constexpr uint64_t kBlockCount = 3 * kMaxGroupSiteCount / 256;
  GeometryParameters parameters = make_parameters(10, 7, kMebibyte);
  parameters.extent_size_bytes = kMebibyte;
  EXPECT_EQ(cut_batch(parameters, kMebibyte, kBlockCount).size(), 3);
}

TEST(WriteWindowTest, MorePartsWriteMoreStripesToTheSameNumberOfMachines) {
  for (const auto [part_count, stripe_count] : {std::pair(1, 4), {3, 4}, {8, 16}, {1000, 20}}) {
    const WriteWindow window =
        plan_write_window({.part = IngestPart{1, part_count}, .write_window = 4});
    EXPECT_EQ(window.stripe_count, stripe_count);
    EXPECT_EQ(window.stripe_count / window.stripes_per_unit, 4);
  }
}

}  // namespace
}  // namespace fidelis
