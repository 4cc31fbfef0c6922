#include "query/scan/pipeline/site_page_queue.h"

namespace fidelis {
namespace {

/// Copying this many sites of a cached page, or keeping all of it, takes less than the trip through
/// a busy pool.
constexpr uint32_t kMaxInlineSiteCount = 1024;

struct DecodedPage {
  std::shared_ptr<const SiteBlock> whole_page;
  std::shared_ptr<const SelectedSites> selected;
};

}  // namespace

void SitePageQueue::push_page(SitePageLoad load, std::shared_ptr<const std::string> description) {
  const SiteRange range{0, load.count_selected_sites()};
  entries_.push_back({std::move(load), std::move(description), {nullptr, range}});
}

void SitePageQueue::start_decodes(uint32_t min_site_count) {
  while (started_count_ < entries_.size() && (started_count_ < context_.limits.decoded_page_count ||
                                              started_site_count_ < min_site_count)) {
    Entry& entry = entries_[started_count_];
    if (!entry.load.has_arrived()) return entry.load.read->mark_urgent();
    ++started_count_;
    started_site_count_ += entry.sites.range.count;
    start_decode(entry);
  }
}

void SitePageQueue::start_decode(Entry& entry) {
  const SitePageTask task(entry.load);
  context_.fetch.stats.useful_bytes += task.count_useful_bytes(entry.load);
  auto decode = [task, first_site_index = entry.load.page.first_site_index,
                 ranges = std::move(entry.load.ranges), field_ids = context_.plan.batch->field_ids,
                 has_alternate_counts = context_.plan.batch->has_alternate_counts,
                 contig_index = entry.load.span->contig_index,
                 site_group_index = entry.load.span->site_group_index]() -> Result<DecodedPage> {
    const auto page = FIDELIS_TRY(task.decode_page(ranges));
    SelectedSites selected =
        select_sites(page, first_site_index, ranges, field_ids, has_alternate_counts);
    selected.contig_index = contig_index;
    selected.site_group_index = site_group_index;
    return DecodedPage{page, std::make_shared<const SelectedSites>(std::move(selected))};
  };
  // An entry stays in the queue until it is decoded, and the queue outlives the scan's events.
  auto store = [&fetch = context_.fetch, &entry, task,
                is_cached = context_.caches_site_pages](Result<DecodedPage> decoded) {
    if (!decoded) return fetch.fail_scan(decoded.get_error().add_context(*entry.description));
    if (is_cached) task.cache_page(fetch.resources, std::move(decoded->whole_page));
    entry.sites.page = std::move(decoded->selected);
  };
  entry.load.sites.reset();
  entry.load.read.reset();
  const uint32_t site_count = entry.sites.range.count;
  if (task.sites && (site_count <= kMaxInlineSiteCount || site_count == task.page.site_count))
    return store(decode());
  context_.fetch.loop->offload_task(*context_.fetch.resources.options.thread_pool,
                                    std::move(decode), std::move(store));
}

std::optional<RowPosition> SitePageQueue::get_next_position() const {
  if (entries_.empty()) return std::nullopt;
  const Entry& entry = entries_.front();
  if (entry.sites.page) return entry.sites.get_position(0);
  return RowPosition{entry.load.span->contig_index, entry.load.page.first_position};
}

uint32_t SitePageQueue::count_ready_sites(uint64_t size_bytes) const {
  const RowSizeModel& model = context_.limits.row_model;
  uint32_t site_count = 0;
  for (const Entry& entry : entries_) {
    if (!entry.sites.page) break;
    const uint64_t page_size_bytes = entry.sites.get_size_bytes(model);
    if (page_size_bytes > size_bytes) {
      return site_count + entry.sites.count_fitting_sites(model, size_bytes);
    }
    size_bytes -= page_size_bytes;
    site_count += entry.sites.range.count;
  }
  return site_count;
}

std::vector<SiteSlice> SitePageQueue::take_sites(uint32_t site_count) {
  std::vector<SiteSlice> slices;
  started_site_count_ -= site_count;
  while (site_count > 0) {
    SiteSlice& sites = entries_.front().sites;
    slices.push_back(sites.take_sites(std::min(site_count, sites.range.count)));
    site_count -= slices.back().range.count;
    if (sites.range.count > 0) break;
    entries_.pop_front();
    --started_count_;
  }
  return slices;
}

}  // namespace fidelis
