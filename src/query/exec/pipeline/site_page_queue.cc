#include "query/exec/pipeline/site_page_queue.h"

#include "query/exec/pipeline/tuning.h"

namespace fidelis {
namespace {

struct DecodedPage {
  std::shared_ptr<const SiteBlock> whole_page;
  /// Null for a large page, which has only been measured.
  std::shared_ptr<const SelectedSites> selected;
  uint64_t large_size_bytes = 0;
};

/// Returns the ranges of the sites that have the ranks `part` among those of `ranges`.
std::vector<SiteRange> slice_ranges(std::span<const SiteRange> ranges, SiteRange part) {
  std::vector<SiteRange> sliced;
  for (uint32_t rank = 0; const SiteRange range : ranges) {
    const uint32_t first_rank = std::max(rank, part.first);
    const uint32_t end_rank = std::min(rank + range.count, part.get_end());
    if (first_rank < end_rank)
      sliced.push_back({range.first + first_rank - rank, end_rank - first_rank});
    rank += range.count;
  }
  return sliced;
}

}  // namespace

/// The decoding of one entry. It may outlive the scan.
struct SitePageQueue::PageDecode {
  /// An entry stays in the queue until it is decoded, and the queue outlives the scan's events.
  Entry* entry;
  SitePageTask task;
  std::vector<SiteRange> ranges;
  std::shared_ptr<const std::string> description;
  std::shared_ptr<const std::vector<FieldId>> field_ids;
  bool has_alternate_counts;
  uint32_t contig_index;
  uint32_t site_group_index;
  bool defers_columns;
  uint64_t max_size_bytes;
  /// As in BatchPlan.
  std::function<Status(SelectedSites&)> shorten_spans;
  /// For a large page: its decoded size, and which of its selected sites to decode.
  uint64_t large_size_bytes = 0;
  SiteRange part;

  uint32_t estimate_cost() const {
    if (defers_columns)
      return tuning::kPageCostSiteCount + (task.page.site_count / tuning::kCoreSitesPerSite);
    const bool is_selected = task.data && task.data->task_result;
    return tuning::kPageCostSiteCount +
           (is_selected ? count_range_sites(ranges) : task.page.site_count);
  }

  SelectedSites select_page_sites(std::shared_ptr<const SiteBlock> page) const {
    SelectedSites selected = select_sites(std::move(page), task.page.first_site_index,
                                          part.count > 0 ? slice_ranges(ranges, part) : ranges,
                                          *field_ids, has_alternate_counts);
    selected.contig_index = contig_index;
    selected.site_group_index = site_group_index;
    return selected;
  }

  /// Returns nothing if the page must not be deferred.
  Result<std::optional<SelectedSites>> defer_page(uint64_t size_bytes) const {
    SelectedSites summary =
        summarize_sites(FIDELIS_TRY(task.request->make_span_request().decode_page(
                            *task.data->index.site, task.page_index, task.data->fragments, {})),
                        task.page.first_site_index, *field_ids, has_alternate_counts);
    if (summary.site_count != task.page.site_count ||
        summary.cell_size_sum > tuning::kMaxDeferredCellBytes * summary.site_count) {
      return std::optional<SelectedSites>();
    }
    summary.set_column_size(size_bytes);
    summary.contig_index = contig_index;
    summary.site_group_index = site_group_index;
    summary.decode_page = [*this]() -> Result<SelectedSites> {
      auto page = task.decode_page(ranges);
      if (!page) return page.get_error().add_context(*description);
      return select_page_sites(page.take_value());
    };
    return std::optional(std::move(summary));
  }

  Result<std::shared_ptr<const SelectedSites>> finish_page(
      std::shared_ptr<const SiteBlock> page) const {
    SelectedSites selected = select_page_sites(std::move(page));
    if (shorten_spans) FIDELIS_TRY(shorten_spans(selected));
    return std::make_shared<const SelectedSites>(std::move(selected));
  }

  Result<DecodedPage> decode_page() const {
    if (part.count > 0) {
      const auto sites = FIDELIS_TRY(task.decode_page(ranges, part));
      return DecodedPage{nullptr, FIDELIS_TRY(finish_page(sites))};
    }
    const uint64_t size_bytes = FIDELIS_TRY(task.measure_page(ranges));
    if (size_bytes > max_size_bytes) return DecodedPage{.large_size_bytes = size_bytes};
    std::optional<SelectedSites> summary;
    if (defers_columns) summary = FIDELIS_TRY(defer_page(size_bytes));
    if (summary)
      return DecodedPage{nullptr, std::make_shared<const SelectedSites>(std::move(*summary))};
    const auto page = FIDELIS_TRY(task.decode_page(ranges));
    return DecodedPage{page, FIDELIS_TRY(finish_page(page))};
  }

  void store_page(SitePageQueue& queue, Result<DecodedPage> decoded) const {
    BatchContext& context = queue.context_;
    if (!decoded) return context.fetch.fail_scan(decoded.get_error().add_context(*description));
    entry->reservation.reset();
    if (!decoded->selected) {
      entry->is_large = true;
      entry->next_part = std::make_shared<PageDecode>(*this);
      entry->next_part->large_size_bytes = decoded->large_size_bytes;
      return;
    }
    if (context.caches_site_pages && !entry->is_large)
      task.cache_page(context.fetch.resources, std::move(decoded->whole_page));
    entry->sites.page = std::move(decoded->selected);
    if (!entry->next_part) queue.loaded_bytes_ -= std::exchange(entry->loaded_bytes, 0);
  }
};

void SitePageQueue::push_page(SitePageLoad load, std::shared_ptr<const SlotSources> sources,
                              double output_fraction) {
  const SiteRange range{0, load.count_selected_sites()};
  entries_.push_back({std::move(load), std::move(sources), output_fraction, {nullptr, range}});
}

void SitePageQueue::start_loads() {
  const uint64_t max_size_bytes = context_.limits.get_max_site_read_size();
  while (requested_count_ < entries_.size()) {
    // One read serves the consecutive pages of a site chunk.
    const Entry& first = entries_[requested_count_];
    std::vector<SitePageLoad*> loads;
    for (; requested_count_ < entries_.size(); ++requested_count_) {
      Entry& entry = entries_[requested_count_];
      const uint64_t size_bytes = entry.load.sites ? 0 : entry.load.size_bytes;
      if (entry.sources != first.sources ||
          (loaded_bytes_ > 0 && loaded_bytes_ + size_bytes > max_size_bytes)) {
        break;
      }
      entry.loaded_bytes = size_bytes;
      loaded_bytes_ += size_bytes;
      loads.push_back(&entry.load);
    }
    if (loads.empty()) return;
    start_page_loads(context_.fetch, first.sources, context_.site_request, loads,
                     first.output_fraction);
  }
}

void SitePageQueue::start_decodes(uint32_t min_site_count) {
  std::vector<PageDecode> decodes;
  uint32_t cost = 0;
  start_loads();
  while (started_count_ < requested_count_ &&
         (started_count_ < context_.limits.decoded_page_count ||
          started_site_count_ < min_site_count || cost > 0)) {
    Entry& entry = entries_[started_count_];
    if (!entry.load.has_arrived()) {
      if (cost == 0) entry.load.read->mark_blocking_output();
      break;
    }
    ++started_count_;
    const uint32_t site_count = entry.sites.range.count;
    started_site_count_ += site_count;
    // The pages beyond the limit's number share the memory of one, by their sites.
    const uint32_t sharing_site_count =
        started_count_ <= context_.limits.decoded_page_count
            ? site_count
            : std::max({site_count, min_site_count, tuning::kPageTaskSiteCount});
    PageDecode decode =
        take_input(entry, context_.limits.max_page_size_bytes / sharing_site_count * site_count);
    if (decode.task.sites && !decode.shorten_spans &&
        (site_count <= tuning::kMaxInlineSiteCount || site_count == decode.task.page.site_count)) {
      decode.store_page(*this, decode.decode_page());
      // No event follows, which would request the pages for which this has made room.
      start_loads();
      continue;
    }
    cost += decode.estimate_cost();
    decodes.push_back(std::move(decode));
    if (cost < tuning::kPageTaskSiteCount) continue;
    start_task(std::exchange(decodes, {}));
    cost = 0;
  }
  if (!decodes.empty()) start_task(std::move(decodes));
  start_part_decodes();
}

void SitePageQueue::start_part_decodes() {
  const BatchLimits& limits = context_.limits;
  const size_t page_count = std::min(limits.decoded_page_count, tuning::kMaxLargePageCount);
  const double part_bytes =
      1.0 * limits.max_page_size_bytes * limits.decoded_page_count / page_count;
  for (size_t index = 0; index < std::min(page_count, started_count_); ++index) {
    Entry& entry = entries_[index];
    if (!entry.next_part || entry.sites.page || entry.reservation) continue;
    PageDecode& decode = *entry.next_part;
    entry.reservation = context_.fetch.task_input_budget.try_reserve_bytes(decode.large_size_bytes);
    if (!entry.reservation) return;
    const uint32_t remaining_count = count_range_sites(decode.ranges) - decode.part.get_end();
    const double max_count =
        decode.task.count_stored_sites(decode.ranges) * part_bytes / decode.large_size_bytes;
    decode.part = {decode.part.get_end(),
                   static_cast<uint32_t>(std::clamp<double>(max_count, 1, remaining_count))};
    entry.sites.range = {0, decode.part.count};
    start_task({decode});
    if (decode.part.count == remaining_count) entry.next_part.reset();
  }
}

SitePageQueue::PageDecode SitePageQueue::take_input(Entry& entry, uint64_t max_size_bytes) {
  SitePageLoad& load = entry.load;
  SitePageTask task(load);
  task.interleaves_info = context_.limits.interleaves_info;
  context_.fetch.stats.useful_bytes += task.count_useful_bytes(load);
  const bool defers_columns =
      context_.limits.may_defer_site_columns && !context_.caches_site_pages && task.data &&
      !task.data->task_result && !task.reads_selected_sites && !task.request->span_keys &&
      !context_.plan.shorten_spans && entry.sites.range.count == task.page.site_count;
  load.sites.reset();
  load.read.reset();
  const ScanBatch& batch = *context_.plan.batch;
  return {&entry,
          std::move(task),
          std::move(load.ranges),
          entry.sources->description,
          field_ids_,
          batch.has_alternate_counts,
          load.span->contig_index,
          load.span->site_group_index,
          defers_columns,
          max_size_bytes,
          context_.plan.shorten_spans};
}

void SitePageQueue::start_task(std::vector<PageDecode> decodes) {
  const auto inputs = std::make_shared<const std::vector<PageDecode>>(std::move(decodes));
  context_.fetch.loop->offload_task(
      *context_.fetch.resources.options.thread_pool,
      [inputs] {
        std::vector<Result<DecodedPage>> pages;
        pages.reserve(inputs->size());
        for (const PageDecode& decode : *inputs) pages.push_back(decode.decode_page());
        return pages;
      },
      [this, inputs](std::vector<Result<DecodedPage>> pages) {
        for (size_t index = 0; index < pages.size(); ++index)
          (*inputs)[index].store_page(*this, std::move(pages[index]));
      });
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
    if (entry.next_part) break;
  }
  return site_count;
}

bool SitePageQueue::awaits_large_page() const {
  const auto last = std::ranges::find_if(
      entries_, [](const Entry& entry) { return !entry.sites.page || entry.next_part; });
  return last != entries_.end() && last->is_large;
}

std::vector<SiteSlice> SitePageQueue::take_sites(uint32_t site_count) {
  std::vector<SiteSlice> slices;
  started_site_count_ -= site_count;
  while (site_count > 0) {
    SiteSlice& sites = entries_.front().sites;
    slices.push_back(sites.take_sites(std::min(site_count, sites.range.count)));
    site_count -= slices.back().range.count;
    if (sites.range.count > 0) break;
    if (entries_.front().next_part) {
      sites.page.reset();
      break;
    }
    entries_.pop_front();
    --requested_count_;
    --started_count_;
  }
  return slices;
}

}  // namespace fidelis
