#include "query/scan/pipeline/site_locator.h"

#include <algorithm>

namespace fidelis {
namespace {

/// Up to this many edge pages are read with all their columns and kept, which saves reading them
/// again. More would hold too much memory until the scan reaches them.
constexpr size_t kMaxKeptPageCount = 4;
/// A node selects the sites of a page if the regions cover less than 1 in this many of its
/// positions.
constexpr size_t kMinFilterFactor = 8;

std::span<const PositionRange> find_regions(const BatchPlan& plan, const SelectedSpan& span,
                                            const SitePage& page) {
  return find_overlapping_ranges(span.regions, {page.first_position, plan.bound_end(page.max_end)});
}

bool selects_few_sites(const SitePage& page, std::span<const PositionRange> regions) {
  uint64_t length = 0;
  for (const auto [start, end] : regions) {
    length += std::max<int64_t>(
        0, std::min(end, page.last_position + 1) - std::max(start, page.first_position));
  }
  return length < (page.last_position - page.first_position) / kMinFilterFactor;
}

}  // namespace

SiteLocator::SiteLocator(BatchContext& context, const GroupPlan& group,
                         std::shared_ptr<const std::string> description)
    : context_(context), group_(group) {
  const bool prefers_replica = context.prefers_site_replica(group.spans.front().site_group_index);
  sources_ = std::make_shared<const SlotSources>(SlotSources{
      context.get_slot_state(*group.site_slot),
      rank_site_sources(group.site_slot->slot(), prefers_replica), std::move(description)});
  index_read_ = context.start_index_read(sources_);
}

bool SiteLocator::advance_search(bool is_blocking_output) {
  if (!index_read_->get_data()) {
    if (is_blocking_output) index_read_->mark_urgent();
    return false;
  }
  if (!std::exchange(has_listed_pages_, true)) {
    for (const SelectedSpan& span : group_.spans) list_pages(span);
    load_edge_pages();
  }
  while (started_filter_count_ < edge_pages_.size() &&
         started_filter_count_ - finished_filter_count_ < context_.limits.decoded_page_count) {
    SitePageLoad& load = *edge_pages_[started_filter_count_];
    if (!load.has_arrived()) {
      if (is_blocking_output) load.read->mark_urgent();
      break;
    }
    ++started_filter_count_;
    start_filter(load);
  }
  if (finished_filter_count_ < edge_pages_.size()) return false;
  edge_pages_.clear();
  std::erase_if(pages_, [](const SitePageLoad& load) { return load.ranges.empty(); });
  return true;
}

void SiteLocator::list_pages(const SelectedSpan& span) {
  const std::vector<SitePage>& all_pages = get_index_data().index.site->get_pages();
  const uint32_t first_site = span.span->first_site_index();
  uint32_t site_count = 0;
  for (auto page = std::ranges::lower_bound(all_pages, first_site, {}, &SitePage::first_site_index);
       page != all_pages.end() && site_count < span.span->site_count(); ++page) {
    site_count += page->site_count;
    const std::span<const PositionRange> regions = find_regions(context_.plan, span, *page);
    if (regions.empty()) continue;
    pages_.push_back({&span, static_cast<uint32_t>(page - all_pages.begin()), *page});
    if (regions.front().start <= page->first_position &&
        page->last_position < regions.front().end) {
      pages_.back().ranges = {{0, page->site_count}};
    }
  }
  if (site_count != span.span->site_count()) {
    context_.fetch.fail_scan(make_error(
        ErrorCode::kCorruption, "{}: the site chunk has site_count={}, and the manifest {}",
        *sources_->description, site_count, span.span->site_count()));
  }
}

void SiteLocator::load_edge_pages() {
  for (SitePageLoad& load : pages_) {
    if (load.ranges.empty()) edge_pages_.push_back(&load);
  }
  if (context_.plan.has_unknown_ends) edge_columns_ |= kSiteAlleles | kSiteStructuralInfo;
  size_t weight = 0;
  for (SitePageLoad* load : edge_pages_) {
    const auto regions = find_regions(context_.plan, *load->span, load->page);
    if (selects_few_sites(load->page, regions)) load->filter_regions = regions;
    weight += load->filter_regions.empty() ? kMinFilterFactor : 1;
  }
  keeps_edge_pages_ = weight <= kMaxKeptPageCount * kMinFilterFactor;
  if (keeps_edge_pages_) {
    edge_columns_ = context_.request.site_columns;
  } else {
    for (SitePageLoad* load : edge_pages_) load->filter_regions = {};
  }
  start_page_loads(context_.fetch, sources_, get_index_data(), edge_columns_, edge_pages_);
}

void SiteLocator::start_filter(SitePageLoad& load) {
  const SitePageTask task(load);
  const std::span<const PositionRange> regions = find_regions(context_.plan, *load.span, load.page);
  auto filter = [task,
                 regions = std::vector(regions.begin(), regions.end())]() -> Result<FilteredPage> {
    if (task.data && task.data->task_result) {
      SitesResult result = FIDELIS_TRY(parse_sites_result(task.data->task_result->bytes.get_span(),
                                                          task.page, task.request.columns()));
      return FilteredPage{std::make_shared<const SiteBlock>(std::move(result.sites)),
                          std::move(result.ranges)};
    }
    auto sites = FIDELIS_TRY(task.decode_page());
    return FilteredPage{sites, find_overlapping_sites(*sites, regions)};
  };
  // Filtering a cached page takes less than the trip through a busy pool.
  if (load.sites && edge_pages_.size() <= kMaxKeptPageCount)
    return finish_filter(load, task, filter());
  context_.fetch.loop->offload_task(
      *context_.fetch.resources.options.thread_pool, std::move(filter),
      bind_weakly(*this, [&load, task](SiteLocator& locator, Result<FilteredPage> filtered) {
        locator.finish_filter(load, task, std::move(filtered));
      }));
}

void SiteLocator::finish_filter(SitePageLoad& load, const SitePageTask& task,
                                Result<FilteredPage> filtered) {
  if (!filtered) {
    return context_.fetch.fail_scan(filtered.get_error().add_context(*sources_->description));
  }
  ++finished_filter_count_;
  task.cache_page(context_.fetch.resources, filtered->sites);
  load.ranges = std::move(filtered->ranges);
  load.read.reset();
  load.sites = keeps_edge_pages_ ? std::move(filtered->sites) : nullptr;
  if (load.sites) context_.fetch.stats.useful_bytes += task.count_useful_bytes(load);
  if (load.sites && load.count_selected_sites() * kMinFilterFactor < load.sites->get_site_count()) {
    load.sites = std::make_shared<const SiteBlock>(copy_site_ranges(*load.sites, load.ranges));
  }
}

}  // namespace fidelis
