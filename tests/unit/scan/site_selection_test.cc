#include "query/exec/pipeline/site_selection.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "query/exec/pipeline/selected_sites.h"
#include "tests/unit/scan/test_sites.h"

namespace fidelis {
namespace {

using testing::ElementsAre;

TEST(SiteSelection, RecordThatOverlapsSeveralRegionsIsSelectedOnce) {
  const auto sites = make_site_block(
      {{1, "A,<DEL>", 500}, {98, "AC,A", 2}, {99, "AC,A", 2}, {109}, {110}, {200}, {210}});
  const PositionRange regions[] = {{100, 110}, {200, 210}};
  EXPECT_THAT(find_overlapping_sites(*sites, regions),
              ElementsAre(SiteRange{0, 1}, SiteRange{2, 2}, SiteRange{5, 1}));
}

TEST(SiteSelection, RanksFollowUnitsAcrossGaps) {
  SiteSelection selection;
  selection.add_range({8, 4});
  selection.add_range({15, 1});
  selection.add_range({42, 2});
  EXPECT_THAT(selection.list_sites(3, 6), ElementsAre(11, 15, 42));
  EXPECT_THAT(selection.list_unit_sites(0, 7, 10), ElementsAre(8, 10, 42));
  EXPECT_EQ(selection.find_unit_start(4, 10), 2);
  EXPECT_EQ(selection.find_unit_end(2, 10), 5);
  EXPECT_EQ(selection.find_unit_end(5, 10), 7);
}

TEST(SelectedSites, KeepsTheSelectedValuesAndLeavesUnreadColumnsEmpty) {
  const SiteRange ranges[] = {{0, 1}, {2, 1}};
  const FieldId field_ids[] = {0, 3};
  const SelectedSites selected =
      select_sites(make_site_block({{1, "A,C"}, {2, "A,G"}, {3, "AT,A"}}), 100, ranges, field_ids);
  EXPECT_EQ(*selected.sites, *make_site_block({{1, "A,C"}, {3, "AT,A"}}));
  EXPECT_THAT(selected.site_indexes, ElementsAre(100, 102));
  EXPECT_THAT(selected.cell_size_sums, ElementsAre(0, 2, 4));
  EXPECT_THAT(selected.format_shapes, ElementsAre(FieldShape{ValueType::kInt8, 2}, FieldShape{}));
}

}  // namespace
}  // namespace fidelis
