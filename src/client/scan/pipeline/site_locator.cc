#include "client/scan/pipeline/site_locator.h"

#include "base/random.h"

namespace fidelis {
namespace {

/// Up to this many edge pages are read with all their columns and kept, which saves reading them
/// again. More would hold too much memory until the scan reaches them.
constexpr size_t kMaxKeptPageCount = 4;

}  // namespace

SiteLocator::SiteLocator(BatchContext& context, const SpanPlan& span,
                         std::shared_ptr<const std::string> description)
    : context_(context), span_(span) {
  const bool prefers_replica = (mix_bits(Clock::now().time_since_epoch().count()) & 1) != 0;
  sources_ = std::make_shared<const SlotSources>(SlotSources{
      context.get_slot_state(*span.site_slot),
      rank_site_sources(span.site_slot->slot(), prefers_replica), std::move(description)});
  index_read_ = SlotRead::start_read(context.fetch, sources_);
}

bool SiteLocator::advance_search(bool is_urgent) {
  if (!index_read_->get_data()) {
    if (is_urgent) index_read_->mark_urgent();
    return false;
  }
  if (!std::exchange(has_listed_pages_, true)) list_pages();
  while (started_filter_count_ < edge_pages_.size() &&
         started_filter_count_ - finished_filter_count_ < context_.limits.decoded_page_count) {
    SitePageLoad& load = *edge_pages_[started_filter_count_];
    if (!load.has_arrived()) {
      if (is_urgent) load.read->mark_urgent();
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

std::span<const PositionRange> SiteLocator::find_regions(const SitePage& page) const {
  return find_overlapping_ranges(span_.regions, {page.first_position, page.max_end});
}

void SiteLocator::list_pages() {
  const std::vector<SitePage>& all_pages = get_index_data().index.site->get_pages();
  const uint32_t first_site = span_.span->first_site_index();
  uint32_t site_count = 0;
  for (auto page = std::ranges::lower_bound(all_pages, first_site, {}, &SitePage::first_site_index);
       page != all_pages.end() && site_count < span_.span->site_count(); ++page) {
    site_count += page->site_count;
    const std::span<const PositionRange> regions = find_regions(*page);
    if (regions.empty()) continue;
    pages_.push_back({static_cast<uint32_t>(page - all_pages.begin()), *page});
    if (regions.front().start <= page->first_position &&
        page->last_position < regions.front().end) {
      pages_.back().ranges = {{0, page->site_count}};
    }
  }
  if (site_count != span_.span->site_count()) {
    context_.fetch.fail_scan(make_error(
        ErrorCode::kCorruption, "{}: the site chunk has site_count={}, and the manifest {}",
        *sources_->description, site_count, span_.span->site_count()));
  }
  for (SitePageLoad& load : pages_) {
    if (load.ranges.empty()) edge_pages_.push_back(&load);
  }
  if (edge_pages_.size() <= kMaxKeptPageCount) edge_columns_ = context_.request.site_columns;
  start_page_loads(context_.fetch, sources_, get_index_data(), edge_columns_, edge_pages_);
}

void SiteLocator::start_filter(SitePageLoad& load) {
  const SitePageTask task(load, edge_columns_);
  const std::span<const PositionRange> regions = find_regions(load.page);
  auto filter = [task,
                 regions = std::vector(regions.begin(), regions.end())]() -> Result<FilteredPage> {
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
  load.sites = edge_pages_.size() <= kMaxKeptPageCount ? std::move(filtered->sites) : nullptr;
  if (load.sites) context_.fetch.stats.useful_bytes += task.count_useful_bytes(load);
}

}  // namespace fidelis
