#include "operators/sites_operator.h"

#include <gtest/gtest.h>

#include "tests/unit/site_chunk/site_generator.h"

namespace fidelis {
namespace {

class SitesOperator : public testing::TestWithParam<uint32_t> {
 protected:
  SitesOperator() { message_.set_columns(kAllSiteColumns); }

  /// Gives the operator only the ranges that it has planned.
  Result<TaskResult> run_operator() const {
    ChunkFragments fragments;
    const TaskPlan plan = FIDELIS_TRY(plan_sites_operator(message_, *reader_));
    for (const ByteRange range : plan.ranges)
      fragments.add_fragment(range.offset, chunk_.get_slice(range.offset, range.size));
    return run_sites_operator(message_, *reader_, fragments);
  }

  proto::SiteSearchResult search_page(uint32_t page_index, std::span<const PositionRange> regions) {
    message_.clear_spans();
    proto::SiteSpanRegions& span = *message_.add_spans();
    span.set_first_site_index(reader_->get_pages()[page_index].first_site_index);
    span.set_site_count(reader_->get_pages()[page_index].site_count);
    for (const auto [start, end] : regions) {
      span.add_region_starts(start);
      span.add_region_ends(end);
    }
    proto::SiteSearchResult result;
    const Buffer bytes = run_operator().take_value().bytes;
    EXPECT_TRUE(result.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
    return result;
  }

  void expect_sites(ByteSpan wire, uint32_t page_index, std::span<const SiteRange> ranges) const {
    const SiteProjection projection{message_.columns()};
    const SiteBlock sites = decode_site_rows(wire, reader_->get_pages()[page_index],
                                             count_range_sites(ranges), projection)
                                .take_value();
    const SiteBlock page =
        reader_->decode_page(page_index, projection, ChunkFragments(chunk_)).take_value();
    SiteBlock actual;
    SiteBlock expected;
    // Appending numbers the formats in one way.
    actual.append_sites(sites, 0, sites.get_site_count());
    for (const auto [first, count] : ranges) expected.append_sites(page, first, count);
    EXPECT_EQ(actual, expected);
  }

  const std::vector<SiteBlock> pages_ = generate_mixed_pages(5, {50, 500, 9000});
  const Buffer chunk_ = encode_site_chunk(pages_, GetParam()).take_value().chunk;
  const std::shared_ptr<const SiteChunkReader> reader_ =
      SiteChunkReader::open_index(chunk_).take_value();
  proto::SitesOperator message_;
};
INSTANTIATE_TEST_SUITE_P(Versions, SitesOperator, testing::Range(1U, kLatestSiteFormat + 1));

TEST_P(SitesOperator, FindsTheSitesThatTheClientWouldSelect) {
  EXPECT_TRUE(search_page(4, {}).pages().empty());
  const std::vector<int64_t>& positions = pages_[4].positions;
  const PositionRange regions[] = {{positions[70], positions[70] + 1},
                                   {positions[300], positions[340]}};
  for (const SiteColumnMask columns : {kAllSiteColumns, SiteColumnMask{kSiteAlleles}}) {
    message_.set_columns(columns);
    const proto::SiteSearchResult result = search_page(4, regions);
    ASSERT_EQ(result.pages_size(), 1);
    const proto::FoundSitePage& found = result.pages(0);
    const std::vector<SiteRange> ranges = find_overlapping_sites(pages_[4], regions);
    EXPECT_EQ(parse_page_rows(found.rows(), found.site_count()).take_value(), ranges);
    EXPECT_EQ(found.rows().page_index(), 4);
    EXPECT_EQ(found.first_site_index(), 9600);
    expect_sites(view_as_bytes(found.sites()), 4, ranges);
  }
}

TEST_P(SitesOperator, ReturnsOnlyTheRangesOfManySites) {
  const PositionRange region{pages_[5].positions[100]};
  const proto::FoundSitePage found = search_page(5, {&region, 1}).pages(0);
  EXPECT_EQ(parse_page_rows(found.rows(), 9000).take_value(),
            find_overlapping_sites(pages_[5], {&region, 1}));
  EXPECT_TRUE(found.sites().empty());
}

TEST_P(SitesOperator, ReturnsOnlyTheRangesOfSitesPastTheByteLimit) {
  message_.set_columns(kAllSiteColumns);
  // The page is on the edge of the first region, and inside the second.
  for (const PositionRange region : {PositionRange{pages_[4].positions[100]}, PositionRange()}) {
    message_.clear_max_returned_bytes();
    proto::FoundSitePage expected = search_page(4, {&region, 1}).pages(0);
    const size_t size_bytes = expected.sites().size();
    ASSERT_GT(size_bytes, 0);
    message_.set_max_returned_bytes(size_bytes + expected.size_bytes());
    EXPECT_EQ(search_page(4, {&region, 1}).pages(0).sites(), expected.sites());
    message_.set_max_returned_bytes(size_bytes - 1);
    expected.clear_sites();
    EXPECT_EQ(search_page(4, {&region, 1}).pages(0).SerializeAsString(),
              expected.SerializeAsString());
  }
}

TEST_P(SitesOperator, ReturnsTheListedRowsOfSeveralPages) {
  const std::vector<SiteRange> ranges = {{0, 1}, {7, 20}, {49, 1}};
  const std::vector<uint32_t> page_indexes = {0, 3, 5};
  for (const uint32_t index : page_indexes) set_page_rows(index, ranges, *message_.add_pages());
  const Buffer result = run_operator().take_value().bytes;
  for (size_t index = 0; index < page_indexes.size(); ++index)
    expect_sites(find_page_result(result.get_span(), index), page_indexes[index], ranges);
  EXPECT_TRUE(
      decode_site_rows(find_page_result(result.get_span(), 3), reader_->get_pages()[0], 22, {})
          .has_code(ErrorCode::kCorruption));
  // The positions lie outside that page.
  SitePage other_page = reader_->get_pages()[0];
  other_page.last_position -= 1;
  EXPECT_TRUE(decode_site_rows(find_page_result(result.get_span(), 0), other_page, 22, {})
                  .has_code(ErrorCode::kCorruption));
}

TEST_P(SitesOperator, RefusesSelectionsThatDoNotFitTheChunk) {
  const std::pair<uint32_t, std::vector<SiteRange>> selections[] = {
      {6, {{0, 1}}}, {0, {}}, {0, {{3, 0}}}, {0, {{50, 1}}}, {0, {{1, UINT32_MAX}}}};
  for (const auto& [page_index, ranges] : selections) {
    message_.clear_pages();
    set_page_rows(page_index, ranges, *message_.add_pages());
    EXPECT_TRUE(run_operator().has_code(ErrorCode::kInvalidArgument));
  }
  proto::SiteSpanRegions& span = *message_.add_spans();
  span.set_site_count(49);
  EXPECT_TRUE(run_operator().has_code(ErrorCode::kCorruption));
  span.set_site_count(50);
  span.add_region_starts(5);
  EXPECT_TRUE(run_operator().has_code(ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace fidelis
