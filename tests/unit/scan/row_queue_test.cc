#include "query/exec/pipeline/row_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "query/exec/pipeline/merged_rows.h"
#include "tests/unit/scan/test_sites.h"

namespace fidelis {
namespace {

using testing::ElementsAre;
using Positions = std::vector<int64_t>;

/// A site of make_site_block() is then 100 bytes.
constexpr RowSizeModel kModel{.sample_count = 50};

void push_sites(RowQueue& queue, const std::vector<TestSite>& sites, uint32_t contig_index = 0) {
  const SiteRange range{0, static_cast<uint32_t>(sites.size())};
  const FieldId field_id = 0;
  SelectedSites page = select_sites(make_site_block(sites), 0, {&range, 1}, {&field_id, 1});
  page.contig_index = contig_index;
  queue.push_rows({{std::make_shared<SelectedSites>(std::move(page)), range}});
}

void push_slab(RowQueue& queue, const Positions& positions, uint32_t contig_index = 0) {
  std::vector<TestSite> sites;
  for (const int64_t position : positions) sites.push_back({position});
  push_sites(queue, sites, contig_index);
}

/// Returns the positions that each batch contributes to the next block; none without a block.
std::vector<Positions> cut_positions(const std::vector<RowQueue*>& queues, uint64_t target_bytes,
                                     bool includes_context = false) {
  std::vector<Positions> positions;
  const BlockSlices block =
      cut_block(queues, target_bytes, includes_context).value_or(BlockSlices());
  for (const std::vector<RowSlice>& batch : block.batches) {
    positions.emplace_back();
    for (const RowSlice& slice : batch) {
      for (uint32_t i = 0; i < slice.sites.range.count; ++i) {
        positions.back().push_back(slice.sites.get_position(i).position);
      }
    }
  }
  return positions;
}

TEST(RowExpansion, CountsTheRowsThatOnlyOtherBatchesList) {
  const auto estimate_expansion = [](int site_count, const auto& make_site) {
    std::deque<RowQueue> queues;
    std::vector<RowQueue*> pointers;
    for (int batch = 0; batch < 10; ++batch) {
      std::vector<TestSite> sites(site_count);
      for (int index = 0; index < site_count; ++index) sites[index] = make_site(batch, index);
      pointers.push_back(&queues.emplace_back(kModel));
      push_sites(queues.back(), sites);
      queues.back().raise_frontier(kEndPosition);
    }
    return estimate_row_expansion(cut_block(pointers, 1 << 30).value_or(BlockSlices()));
  };
  for (const int count : {3, 5000}) {
    EXPECT_NEAR(estimate_expansion(count, [](int, int index) { return TestSite{index}; }), 1, 0.01);
    EXPECT_NEAR(estimate_expansion(
                    count, [](int batch, int index) { return TestSite{(16 * index) + batch}; }),
                10, 0.01);
    EXPECT_NEAR(
        estimate_expansion(
            count, [](int batch, int index) { return TestSite{index, batch < 5 ? "A,C" : "A,G"}; }),
        2, 0.01);
  }
}

TEST(RowQueue, PositionThatContinuesInTheNextSlabIsNotSplit) {
  RowQueue queue(kModel);
  push_slab(queue, {1, 2, 2});
  EXPECT_THAT(cut_positions({&queue}, 1000), ElementsAre(Positions{1}));
  EXPECT_THAT(cut_positions({&queue}, 1000), ElementsAre());
  push_slab(queue, {2, 3});
  queue.raise_frontier(kEndPosition);
  EXPECT_THAT(cut_positions({&queue}, 1000), ElementsAre(Positions{2, 2, 2, 3}));
  EXPECT_TRUE(queue.is_finished());
}

TEST(RowQueue, BlocksFollowTheTargetSizeButHoldAWholePosition) {
  RowQueue queue(kModel);
  push_slab(queue, {1, 2, 3, 3, 3, 3, 3, 4, 5, 6, 7, 8});
  queue.raise_frontier(kEndPosition);
  EXPECT_THAT(cut_positions({&queue}, 200), ElementsAre(Positions{1, 2}));
  EXPECT_THAT(cut_positions({&queue}, 200), ElementsAre(Positions{3, 3, 3, 3, 3}));
  EXPECT_THAT(cut_positions({&queue}, 200), ElementsAre(Positions{4, 5}));
}

TEST(RowQueue, RowsWaitForABatchThatMayPrecedeThem) {
  RowQueue first(kModel);
  RowQueue second(kModel);
  push_slab(first, {10, 20, 30});
  first.raise_frontier(kEndPosition);
  second.raise_frontier({0, 10});
  EXPECT_THAT(cut_positions({&first, &second}, 1000), ElementsAre());
  push_slab(second, {10});
  second.raise_frontier({0, 25});
  EXPECT_THAT(cut_positions({&first, &second}, 1000),
              ElementsAre(Positions{10, 20}, Positions{10}));
}

TEST(RowQueue, ContextHasTheRowsInsideADeletionAndTheRecordsThatReachTheBlock) {
  RowQueue first(kModel);
  RowQueue second(kModel);
  const auto cut_with_context = [&] { return cut_positions({&first, &second}, 1, true); };
  push_sites(first, {{10, "ACGT,A", 4}, {30}});
  first.raise_frontier(kEndPosition);
  push_sites(second, {{5, "A,<*>", 7}, {12}});
  EXPECT_THAT(cut_with_context(), ElementsAre(Positions{}, Positions{5}));
  EXPECT_THAT(cut_with_context(), ElementsAre());
  EXPECT_TRUE(second.take_new_demand());
  EXPECT_TRUE(second.lacks_demanded_rows());
  push_sites(second, {{13, "T,<*>", 50}, {14}});
  second.raise_frontier(kEndPosition);
  EXPECT_THAT(cut_with_context(), ElementsAre(Positions{10}, Positions{5, 12, 13}));
  EXPECT_THAT(cut_with_context(), ElementsAre(Positions{10}, Positions{12, 13}));
  EXPECT_THAT(cut_with_context(), ElementsAre(Positions{10}, Positions{13}));
  EXPECT_THAT(cut_with_context(), ElementsAre(Positions{}, Positions{13, 14}));
  EXPECT_THAT(cut_with_context(), ElementsAre(Positions{30}, Positions{13}));
}

TEST(RowQueue, OnlyAnIndelOrComplexAlleleHasThePrecedingIndelsAsContext) {
  RowQueue first(kModel);
  RowQueue second(kModel);
  const auto cut_with_context = [&] { return cut_positions({&first, &second}, 1, true); };
  push_sites(first, {{20, "C,CT"}, {210, "C,TG"}, {211, "C,TG"}});
  push_sites(second, {{10, "A,AT"}, {15}});
  first.raise_frontier(kEndPosition);
  second.raise_frontier(kEndPosition);
  EXPECT_THAT(cut_with_context(), ElementsAre(Positions{20, 210}, Positions{10}));
  EXPECT_THAT(cut_with_context(), ElementsAre(Positions{}, Positions{15}));
  EXPECT_THAT(cut_with_context(), ElementsAre(Positions{20, 210, 211}, Positions{10}));
  EXPECT_THAT(cut_with_context(), ElementsAre(Positions{20, 210, 211}, Positions{10}));
  EXPECT_THAT(cut_with_context(), ElementsAre(Positions{20, 210, 211}, Positions{}));
}

TEST(RowQueue, BlockHasOneContig) {
  RowQueue first(kModel);
  RowQueue second(kModel);
  push_slab(first, {50}, 0);
  push_slab(first, {5}, 1);
  push_slab(second, {1}, 1);
  first.raise_frontier(kEndPosition);
  second.raise_frontier(kEndPosition);
  EXPECT_THAT(cut_positions({&first, &second}, 1000), ElementsAre(Positions{50}, Positions{}));
  EXPECT_THAT(cut_positions({&first, &second}, 1000), ElementsAre(Positions{5}, Positions{1}));
}

}  // namespace
}  // namespace fidelis
