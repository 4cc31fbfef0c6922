#include "operators/site_search.h"

#include <algorithm>

#include "model/record_id.h"
#include "operators/sites_operator.h"

namespace fidelis {
namespace {

/// These also limit the results that have the sites. Format 1 costs the node several times as much
/// per site.
constexpr size_t kMaxReturnedPageCount = 32;
constexpr uint64_t kMaxReturnedSiteCountV1 = 2048;

Result<std::vector<PositionRange>> parse_regions(const proto::SiteSpanRegions& span) {
  std::vector<PositionRange> regions;
  for (int index = 0; index < std::min(span.region_starts_size(), span.region_ends_size());
       ++index) {
    const PositionRange region{span.region_starts(index), span.region_ends(index)};
    if (region.start > region.end || (index > 0 && region.start < regions.back().end)) break;
    regions.push_back(region);
  }
  if (std::ssize(regions) != std::max(span.region_starts_size(), span.region_ends_size())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "region {} of the span with first_site_index={} is invalid", regions.size(),
                      span.first_site_index());
  }
  return regions;
}

bool searches_ids(const proto::SitesOperator& message) {
  return !message.id_hashes().empty() || message.id_list_key() != 0;
}

/// It cannot be copied, because `pages` point into `regions`.
struct SearchPlan {
  struct Page : OverlappingPage {
    uint32_t span_index = 0;
  };

  SearchPlan() = default;
  SearchPlan(SearchPlan&&) = default;

  SiteRequest request;
  /// For what decides whether a site is found.
  SiteRequest search_request;
  std::vector<std::vector<PositionRange>> regions;
  std::vector<Page> pages;
  /// Zero if the sites are not returned, however few they are.
  uint64_t max_returned_site_count = 0;
  uint64_t max_returned_bytes = UINT64_MAX;
};

Result<SearchPlan> make_search_plan(const proto::SitesOperator& message,
                                    const SiteChunkReader& reader) {
  SearchPlan plan;
  plan.request = FIDELIS_TRY(SiteRequest::parse_request(message));
  plan.search_request = plan.request.make_span_request();
  if (searches_ids(message)) {
    if (!std::ranges::is_sorted(message.id_hashes()) ||
        !plan.request.projection.has_column(kSiteIds))
      return make_error(ErrorCode::kInvalidArgument,
                        "id_hashes are unsorted, or lack the ID column");
    plan.search_request.projection.columns |= kSiteIds;
  }
  uint64_t end_index = 0;
  if (message.has_max_returned_bytes()) plan.max_returned_bytes = message.max_returned_bytes();
  uint64_t inner_site_count = 0;
  uint64_t inner_size_bytes = 0;
  for (const proto::SiteSpanRegions& span : message.spans()) {
    if (span.first_site_index() < end_index) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the spans are not in site order: first_site_index={}",
                        span.first_site_index());
    }
    end_index = uint64_t{span.first_site_index()} + span.site_count();
    plan.regions.push_back(FIDELIS_TRY(parse_regions(span)));
    const std::vector<OverlappingPage> pages = FIDELIS_TRY(find_overlapping_pages(
        reader, {span.first_site_index(), span.site_count()}, plan.regions.back(),
        message.extends_spans() || message.masks_spans()));
    for (const OverlappingPage& page : pages) {
      plan.pages.push_back({page, static_cast<uint32_t>(plan.regions.size() - 1)});
      if (!page.edge_regions.empty()) continue;
      inner_site_count += reader.get_pages()[page.page_index].site_count;
      inner_size_bytes += reader.measure_page(page.page_index, plan.request.projection);
    }
  }
  const uint64_t limit =
      reader.get_format_version() == 1 ? kMaxReturnedSiteCountV1 : kMaxReturnedSiteCount;
  if (plan.pages.size() <= kMaxReturnedPageCount && inner_site_count <= limit &&
      inner_size_bytes <= plan.max_returned_bytes) {
    plan.max_returned_site_count = limit;
  }
  return plan;
}

std::vector<SiteRange> select_sites_by_id(const SiteBlock& sites, std::span<const SiteRange> ranges,
                                          std::span<const uint32_t> id_hashes) {
  std::vector<SiteRange> selected;
  for (const uint32_t site_index : list_range_sites(ranges)) {
    bool has_id = false;
    visit_record_ids(sites, site_index, [&](std::string_view id) {
      has_id = has_id || contains_id_hash(id_hashes, hash_record_id(id));
    });
    if (!has_id) continue;
    if (selected.empty() || selected.back().get_end() != site_index)
      selected.push_back({site_index, 0});
    ++selected.back().count;
  }
  return selected;
}

void describe_page(const SitePage& page, proto::FoundSitePage& found) {
  found.set_first_site_index(page.first_site_index);
  found.set_site_count(page.site_count);
  found.set_first_position(page.first_position);
  found.set_last_position(page.last_position);
}

}  // namespace

Result<std::vector<OverlappingPage>> find_overlapping_pages(const SiteChunkReader& reader,
                                                            SiteRange sites,
                                                            std::span<const PositionRange> regions,
                                                            bool has_unknown_ends) {
  const std::vector<SitePage>& all_pages = reader.get_pages();
  std::vector<OverlappingPage> pages;
  uint64_t site_count = 0;
  for (auto page =
           std::ranges::lower_bound(all_pages, sites.first, {}, &SitePage::first_site_index);
       page != all_pages.end() && site_count < sites.count; ++page) {
    site_count += page->site_count;
    const std::span<const PositionRange> overlapping = find_overlapping_ranges(
        regions, {page->first_position, has_unknown_ends ? PositionRange().end : page->max_end});
    if (overlapping.empty()) continue;
    pages.push_back({static_cast<uint32_t>(page - all_pages.begin())});
    if (overlapping[0].start > page->first_position || page->last_position >= overlapping[0].end)
      pages.back().edge_regions = overlapping;
  }
  if (site_count != sites.count) {
    return make_error(ErrorCode::kCorruption,
                      "the site chunk has site_count={}, and the manifest {}", site_count,
                      sites.count);
  }
  return pages;
}

Result<TaskPlan> plan_site_search(const proto::SitesOperator& message,
                                  const SiteChunkReader& reader) {
  const SearchPlan plan = FIDELIS_TRY(make_search_plan(message, reader));
  const bool reads_sites = plan.max_returned_site_count > 0;
  std::vector<uint32_t> page_indexes;
  for (const SearchPlan::Page& page : plan.pages) {
    if (reads_sites || !page.edge_regions.empty() || searches_ids(message))
      page_indexes.push_back(page.page_index);
  }
  const SiteRequest& request = reads_sites ? plan.request : plan.search_request;
  return plan_site_pages(reader, page_indexes, request.projection);
}

Result<TaskResult> run_site_search(const proto::SitesOperator& message,
                                   const SiteChunkReader& reader, const ChunkFragments& fragments) {
  const SearchPlan plan = FIDELIS_TRY(make_search_plan(message, reader));
  const std::span id_hashes(message.id_hashes().data(), message.id_hashes().size());
  proto::SiteSearchResult result;
  if (id_hashes.empty() && searches_ids(message)) {
    result.set_has_unknown_id_list(true);
    return TaskResult{Buffer::copy_from(view_as_bytes(result.SerializeAsString())), 0};
  }
  uint64_t site_count = 0;
  for (const SearchPlan::Page& entry : plan.pages) {
    const SitePage& page = reader.get_pages()[entry.page_index];
    std::vector<SiteRange> ranges = {{0, page.site_count}};
    if (!entry.edge_regions.empty() || !id_hashes.empty()) {
      const SiteBlock sites =
          FIDELIS_TRY(plan.search_request.decode_page(reader, entry.page_index, fragments));
      if (!entry.edge_regions.empty()) ranges = find_overlapping_sites(sites, entry.edge_regions);
      if (!id_hashes.empty()) ranges = select_sites_by_id(sites, ranges, id_hashes);
    }
    if (ranges.empty()) continue;
    site_count += count_range_sites(ranges);
    proto::FoundSitePage& found = *result.add_pages();
    found.set_span_index(entry.span_index);
    set_page_rows(entry.page_index, ranges, *found.mutable_rows());
    describe_page(page, found);
    found.set_size_bytes(reader.measure_page(entry.page_index, plan.request.projection));
  }
  uint64_t useful_bytes = 0;
  if (site_count <= plan.max_returned_site_count) {
    uint64_t returned_bytes = 0;
    for (proto::FoundSitePage& found : *result.mutable_pages()) {
      Bytes sites;
      const uint64_t stored_bytes =
          FIDELIS_TRY(append_page_rows(sites, plan.request, reader, found.rows(), fragments));
      returned_bytes += sites.size();
      if (returned_bytes > plan.max_returned_bytes) break;
      useful_bytes += stored_bytes;
      found.set_sites(sites.data(), sites.size());
    }
  }
  return TaskResult{Buffer::copy_from(view_as_bytes(result.SerializeAsString())), useful_bytes};
}

}  // namespace fidelis
