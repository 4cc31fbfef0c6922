#include "matrix/row_merge.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "tests/unit/scan/test_sites.h"

namespace fidelis {
namespace {

using testing::ElementsAre;
using Batches = std::vector<std::vector<TestSite>>;

RowBlock merge_batches(const Batches& batches) {
  RowBlock block;
  for (const std::vector<TestSite>& sites : batches)
    block.batches.push_back({make_site_block(sites)});
  merge_rows(block, std::vector<RecordSchema>(batches.size()));
  return block;
}

TEST(RowMerge, SiteThatABatchLacksIsMarked) {
  const RowBlock block = merge_batches({{{1}, {3}}, {}, {{2}, {3}}});
  EXPECT_EQ(block.row_count, 3);
  EXPECT_THAT(block.batches[0].site_indexes, ElementsAre(0, kNoSite, 1));
  EXPECT_THAT(block.batches[1].site_indexes, ElementsAre(kNoSite, kNoSite, kNoSite));
  EXPECT_THAT(block.batches[2].site_indexes, ElementsAre(kNoSite, 0, 1));
}

TEST(RowMerge, EachPartOfTheKeySeparatesRows) {
  for (const TestSite& other : {TestSite{5, "A,C,T"}, TestSite{5, "A,C", 9}}) {
    EXPECT_EQ(merge_batches({{{5}}, {other}}).row_count, 2);
  }
  EXPECT_EQ(merge_batches({{{5, "A,<INS>", 1, 70}}, {{5, "A,<INS>", 1, 71}}}).row_count, 2);
}

TEST(RowMerge, LetterCaseAndRedundantLengthsDoNotSeparateRows) {
  EXPECT_EQ(merge_batches({{{5, "ac,a", 2, -1}}, {{5, "AC,A", 2}}}).row_count, 1);
  EXPECT_EQ(
      merge_batches({{{5, "A,<DEL>", 91, -90}}, {{5, "a,<DEL>", 91, 90}}, {{5, "A,<DEL>", 91}}})
          .row_count,
      1);
}

TEST(RowMerge, DuplicatesPairInInputOrder) {
  const RowBlock block =
      merge_batches({{{5, "A,C"}, {5, "A,G"}, {5, "A,C"}}, {{5, "A,G"}, {5, "A,C"}, {5, "A,G"}}});
  EXPECT_THAT(block.batches[0].site_indexes, ElementsAre(0, 1, 2, kNoSite));
  EXPECT_THAT(block.batches[1].site_indexes, ElementsAre(1, 0, kNoSite, 2));
}

/// A row is a key with its occurrence number, ordered by position and then by first appearance.
std::vector<std::vector<uint32_t>> merge_naively(const Batches& batches) {
  std::map<std::pair<TestSite, int>, size_t> appearances;
  std::map<std::pair<int64_t, size_t>, std::map<size_t, uint32_t>> rows;
  for (size_t batch = 0; batch < batches.size(); ++batch) {
    std::map<TestSite, int> occurrences;
    for (uint32_t index = 0; index < batches[batch].size(); ++index) {
      const TestSite& site = batches[batch][index];
      const auto found = appearances.try_emplace({site, occurrences[site]++}, appearances.size());
      rows[{site.position, found.first->second}][batch] = index;
    }
  }
  std::vector<std::vector<uint32_t>> site_indexes(batches.size());
  for (const auto& [order, sites] : rows) {
    for (size_t batch = 0; batch < batches.size(); ++batch) {
      site_indexes[batch].push_back(sites.contains(batch) ? sites.at(batch) : kNoSite);
    }
  }
  return site_indexes;
}

TEST(RowMerge, EqualsANaiveMergeOfUpTo125Batches) {
  for (uint32_t batch_count = 1; batch_count <= 125; ++batch_count) {
    std::mt19937 random(batch_count);
    Batches batches(batch_count);
    for (std::vector<TestSite>& sites : batches) {
      for (int64_t position = random() % 40; position < 30; position += random() % 4) {
        sites.push_back({position, random() % 8 == 0 ? "A,G" : "A,C"});
      }
    }
    const RowBlock block = merge_batches(batches);
    const auto expected = merge_naively(batches);
    for (size_t batch = 0; batch < batches.size(); ++batch) {
      ASSERT_EQ(block.batches[batch].site_indexes, expected[batch])
          << "batch_count=" << batch_count;
    }
  }
}

}  // namespace
}  // namespace fidelis
