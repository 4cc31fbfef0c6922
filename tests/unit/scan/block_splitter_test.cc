#include "query/exec/pipeline/block_splitter.h"

#include <gtest/gtest.h>

#include "query/exec/pipeline/batch_slab.h"

namespace fidelis {
namespace {

constexpr RowSizeModel kModel{.sample_count = 1, .site_size_bytes = 100};
constexpr uint32_t kUnitSiteCount = 4096;
constexpr uint64_t kBlockBytes = (kUnitSiteCount + 100) * kModel.site_size_bytes;

/// One slab of deferred pages. Site i has the position i / `sites_per_position`.
class DeferredSlab {
 public:
  DeferredSlab(std::span<const uint32_t> page_site_counts, uint32_t sites_per_position) {
    plan_.batch = &batch_;
    for (const uint32_t site_count : page_site_counts) {
      SiteBlock page{.format_indexes = std::vector<uint32_t>(site_count), .formats = {{}}};
      for (uint32_t index = 0; index < site_count; ++index)
        page.positions.push_back((site_count_ + index) / sites_per_position);
      SelectedSites summary = summarize_sites(page, site_count_, {}, false);
      summary.decode_page = [this, page, first_index = site_count_]() -> Result<SelectedSites> {
        if (++decode_count == failing_decode_number) return Error{ErrorCode::kCorruption, "page"};
        const SiteRange range{0, page.get_site_count()};
        return select_sites(std::make_shared<SiteBlock>(page), first_index, {&range, 1}, {});
      };
      sites_.push_back({std::make_shared<SelectedSites>(std::move(summary)), {0, site_count}});
      site_count_ += site_count;
    }
  }

  /// Returns the site indexes of each block.
  Result<std::vector<std::vector<uint32_t>>> split_slab(uint64_t block_size_bytes) {
    RowQueue queue(kModel);
    queue.push_slab(
        sites_, std::make_shared<BatchSlab>(
                    plan_, sites_,
                    std::make_shared<SlabInput>(std::vector<SlabTile>(), site_count_), nullptr));
    std::vector<std::vector<uint32_t>> blocks;
    FIDELIS_TRY(split_block(
        {0, {queue.take_rows(kEndPosition)}}, kModel, block_size_bytes,
        [&](const BlockSlices& block) {
          std::vector<uint32_t>& indexes = blocks.emplace_back();
          for (const auto& [sites, slab, first_slab_site, is_context] : block.batches[0]) {
            EXPECT_FALSE(slab->has_deferred_pages());
            EXPECT_EQ(sites.page->site_indexes[sites.range.first] % kUnitSiteCount,
                      first_slab_site);
            for (uint32_t index = sites.range.first; index < sites.range.get_end(); ++index)
              indexes.push_back(sites.page->site_indexes[index]);
          }
          return Status();
        }));
    return blocks;
  }

  uint32_t get_site_count() const { return site_count_; }

  size_t decode_count = 0;
  size_t failing_decode_number = 0;

 private:
  ScanBatch batch_;
  BatchPlan plan_;
  std::vector<SiteSlice> sites_;
  uint32_t site_count_ = 0;
};

TEST(BlockSplitter, BlocksHaveEverySiteOnceAndWholePositions) {
  for (const uint32_t first_page_site_count : {4096U, 1000U}) {
    for (const uint32_t sites_per_position : {1U, 7U, 10'000U}) {
      const std::array page_site_counts = {first_page_site_count, 4096U, 4096U, 4096U, 4096U, 17U};
      DeferredSlab slab(page_site_counts, sites_per_position);
      const auto blocks = slab.split_slab(kBlockBytes).take_value();
      EXPECT_GE(blocks.size(), 2);
      EXPECT_EQ(slab.decode_count, page_site_counts.size());
      uint32_t next_index = 0;
      for (const std::vector<uint32_t>& indexes : blocks) {
        EXPECT_EQ(indexes.at(0) % sites_per_position, 0);
        for (const uint32_t index : indexes) ASSERT_EQ(index, next_index++);
      }
      EXPECT_EQ(next_index, slab.get_site_count());
    }
  }
}

TEST(BlockSplitter, UnlimitedSizeGivesOneBlock) {
  DeferredSlab slab(std::array{4096U, 4096U, 4096U}, 1);
  EXPECT_EQ(slab.split_slab(UINT64_MAX / 2).take_value().size(), 1);
}

TEST(BlockSplitter, ErrorOfAPageIsReturned) {
  DeferredSlab slab(std::array{4096U, 4096U, 4096U}, 1);
  slab.failing_decode_number = 2;
  EXPECT_TRUE(slab.split_slab(kBlockBytes).has_code(ErrorCode::kCorruption));
}

}  // namespace
}  // namespace fidelis
