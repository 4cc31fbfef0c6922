#include "ingest/reference_index.h"

#include <gtest/gtest.h>

#include <ctime>
#include <filesystem>

#include "tests/unit/scan/test_sites.h"

namespace fidelis {
namespace {

TEST(ReferenceIndexTest, PageIsNotDecodedAgainForEachBatch) {
  constexpr int kBatchCount = 200;
  std::vector<TestSite> sites(kMaxPageSiteCount);
  for (size_t index = 0; index < sites.size(); ++index)
    sites[index].position = static_cast<int64_t>(index);
  SiteBlock block = *make_site_block(sites);
  block.quality_bits.resize(sites.size());
  block.info.pair_counts.resize(sites.size());
  block.structural_info.pair_counts.resize(sites.size());
  for (ByteColumn* column :
       {&block.ids, &block.filters, &block.info.pairs, &block.structural_info.pairs})
    column->offsets.resize(sites.size() + 1);
  SpillStore store(std::filesystem::temp_directory_path(), 64 << 20);
  ReferenceIndex index(store);
  ASSERT_TRUE(index.add_page("chr1", *encode_site_page(block)));

  const int64_t position = sites.back().position;
  const auto compatible = make_site_block({{position, "AT,A", 2}});
  const auto measure_cpu_time = [&](int batch_count) {
    const std::clock_t start = std::clock();
    for (int count = 0; count < batch_count; ++count) {
      EXPECT_TRUE(index.compare_sites("chr1", *compatible, "other"));
    }
    return std::clock() - start;
  };
  const std::clock_t decode_time = measure_cpu_time(1);
  EXPECT_LT(measure_cpu_time(kBatchCount), kBatchCount * decode_time / 20);
  EXPECT_TRUE(index.compare_sites("chr1", *make_site_block({{position, "G,C"}}), "other")
                  .has_code(ErrorCode::kFailedPrecondition));
}

}  // namespace
}  // namespace fidelis
