#include "query/scan/pipeline/site_page_load.h"

#include "model/record_span.h"
#include "proto/tile_task.pb.h"

namespace fidelis {
namespace {

constexpr uint64_t kEstimatedResultBytes = 1 << 10;

SitePageKey make_page_key(const Digest& digest, const proto::SitesOperator& request) {
  return {digest,
          request.page_index(),
          request.columns(),
          {request.hidden_key_indexes().begin(), request.hidden_key_indexes().end()}};
}

PlanFunction make_plan_function(std::vector<uint32_t> page_indexes, SiteColumnMask columns) {
  return [page_indexes = std::move(page_indexes),
          columns](const OpenedIndex& index) -> Result<std::vector<ByteRange>> {
    // A withdrawal may have replaced the chunk since the pages were chosen.
    if (page_indexes.back() >= index.site->get_pages().size()) {
      return make_error(ErrorCode::kCorruption, "no page_index={}", page_indexes.back());
    }
    return index.site->plan_ranges(page_indexes, columns);
  };
}

std::shared_ptr<SlotRead> start_sites_task(FetchContext& context, SlotSources sources,
                                           const proto::SitesOperator& request,
                                           std::span<const PositionRange> regions) {
  const auto task = std::make_shared<proto::TileTask>();
  *task->mutable_sites() = request;
  for (const auto [start, end] : regions) {
    task->mutable_sites()->add_region_starts(start);
    task->mutable_sites()->add_region_ends(end);
  }
  for (RankedSource& ranked : sources.ranking) ranked.runs_on_node = true;
  return SlotRead::start_read(
      context, std::make_shared<const SlotSources>(std::move(sources)),
      {.plan_ranges = make_plan_function({request.page_index()}, request.columns()),
       .make_task = [task] { return task; },
       .estimated_result_bytes = kEstimatedResultBytes});
}

}  // namespace

uint32_t SitePageLoad::count_selected_sites() const {
  uint32_t site_count = 0;
  for (const SiteRange& range : ranges) site_count += range.count;
  return site_count;
}

void start_page_loads(FetchContext& context, const std::shared_ptr<const SlotSources>& sources,
                      const SlotData& index_data, SiteColumnMask columns,
                      std::span<SitePageLoad* const> pages, double output_fraction) {
  const auto& hidden_keys = sources->state->batch->manifest->hidden_info_key_indexes();
  const bool extends_spans = lacks_symbolic_spans(*sources->state->batch->manifest);
  std::vector<uint32_t> page_indexes;
  for (SitePageLoad* load : pages) {
    if (load->sites) continue;
    proto::SitesOperator& request = load->request;
    request.set_page_index(load->page_index);
    request.set_columns(columns);
    request.set_extends_spans(extends_spans);
    *request.mutable_hidden_key_indexes() = hidden_keys;
    const auto regions = std::exchange(load->filter_regions, {});
    const SitePageKey key = make_page_key(index_data.digest, request);
    load->sites = context.resources.site_pages.find_value(key).value_or(nullptr);
    if (load->sites) continue;
    if (regions.empty() || context.resources.filtered_site_pages.find_value(key).has_value()) {
      page_indexes.push_back(load->page_index);
      continue;
    }
    context.resources.filtered_site_pages.insert_value(key, true, 1);
    load->read = start_sites_task(context, *sources, request, regions);
  }
  if (page_indexes.empty()) return;

  const auto read = SlotRead::start_read(
      context, sources, {make_plan_function(std::move(page_indexes), columns), output_fraction});
  for (SitePageLoad* load : pages) {
    if (!load->sites && !load->read) load->read = read;
  }
}

SitePageTask::SitePageTask(const SitePageLoad& load)
    : request(load.request),
      page(load.page),
      sites(load.sites),
      data(load.sites ? nullptr : load.read->get_data()) {}

Result<std::shared_ptr<const SiteBlock>> SitePageTask::decode_page() const {
  if (sites) return sites;
  SiteBlock decoded =
      FIDELIS_TRY(decode_requested_page(request, *data->index.site, data->fragments));
  if (decoded.get_site_count() != page.site_count) {
    return make_error(ErrorCode::kCorruption, "page_index={} has site_count={}, expected {}",
                      request.page_index(), decoded.get_site_count(), page.site_count);
  }
  return std::make_shared<const SiteBlock>(std::move(decoded));
}

void SitePageTask::cache_page(ScanResources& resources,
                              std::shared_ptr<const SiteBlock> decoded) const {
  if (!data || data->task_result || resources.options.site_cache_bytes == 0) return;
  const size_t size_bytes = decoded->get_memory_size();
  resources.site_pages.insert_value(make_page_key(data->digest, request), std::move(decoded),
                                    size_bytes);
}

uint64_t SitePageTask::count_useful_bytes(const SitePageLoad& load) const {
  if (!data) return 0;
  if (data->task_result) return data->task_result->useful_bytes;
  return sum_range_sizes(data->index.site->plan_ranges({&load.page_index, 1}, request.columns())) *
         load.count_selected_sites() / page.site_count;
}

}  // namespace fidelis
