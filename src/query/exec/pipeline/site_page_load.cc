#include "query/exec/pipeline/site_page_load.h"

#include <numeric>

#include "executor/task_read.h"
#include "operators/sites_operator.h"
#include "proto/tile_task.pb.h"
#include "query/exec/pipeline/tuning.h"

namespace fidelis {
namespace {

PlanFunction make_plan_function(std::span<SitePageLoad* const> pages) {
  std::vector<uint32_t> page_indexes;
  for (const SitePageLoad* load : pages) page_indexes.push_back(load->page_index);
  return [page_indexes = std::move(page_indexes),
          request = pages[0]->request](const OpenedIndex& index) -> Result<std::vector<ByteRange>> {
    // A withdrawal may have replaced the chunk since the pages were chosen.
    if (page_indexes.back() >= index.site->get_pages().size()) {
      return make_error(ErrorCode::kCorruption, "no page_index={}", page_indexes.back());
    }
    return index.site->plan_ranges(page_indexes, request->projection);
  };
}

/// The task runs if a source runs tasks on its node, or if the grant allows no pages.
void start_sites_read(FetchContext& context, const std::shared_ptr<const SlotSources>& sources,
                      std::span<SitePageLoad* const> pages, bool reads_selected_sites,
                      double output_fraction) {
  const auto task = std::make_shared<proto::TileTask>();
  proto::SitesOperator& message = *task->mutable_sites();
  pages[0]->request->set_request(message);
  uint64_t result_bytes = 0;
  for (SitePageLoad* load : pages) {
    load->task_page_index = message.pages_size();
    load->reads_selected_sites = reads_selected_sites;
    const SiteRange whole_page{0, load->page.site_count};
    const auto ranges =
        reads_selected_sites ? std::span<const SiteRange>(load->ranges) : std::span(&whole_page, 1);
    set_page_rows(load->page_index, ranges, *message.add_pages());
    result_bytes += load->size_bytes * count_range_sites(ranges) / load->page.site_count;
  }
  const auto read = SlotRead::start_read(context, sources,
                                         {.plan_ranges = make_plan_function(pages),
                                          .output_fraction = output_fraction,
                                          .make_task = [task] { return task; },
                                          .estimated_result_bytes = result_bytes});
  for (SitePageLoad* load : pages) load->read = read;
}

bool suits_node_selection(FetchContext& context, const SlotState& state,
                          std::span<SitePageLoad* const> pages) {
  uint64_t selected_count = 0;
  uint64_t site_count = 0;
  for (const SitePageLoad* load : pages) {
    if (load->ranges.empty()) return false;
    selected_count += load->count_selected_sites();
    site_count += load->page.site_count;
  }
  return selected_count * tuning::kMinFilterFactor <= site_count ||
         !context.grants.find_grant(*state.batch, state.stripe_index, state.slot_index)
              .allows_pages;
}

Result<StoredPage> view_task_result(const SitePageTask& task,
                                    std::span<const SiteRange> selected_ranges) {
  return StoredPage::view_rows(
      find_page_result(task.data->task_result->bytes.get_span(), task.task_page_index), task.page,
      task.count_stored_sites(selected_ranges));
}

}  // namespace

void start_page_loads(FetchContext& context, const std::shared_ptr<const SlotSources>& sources,
                      const std::shared_ptr<const SiteRequest>& request,
                      std::span<SitePageLoad* const> pages, double output_fraction) {
  // The replica has the same bytes.
  SitePageKey key{Digest::parse_bytes(sources->state->slot.primary().digest()), 0,
                  request->projection, request->replaces_all_spans()};
  std::vector<SitePageLoad*> missing_pages;
  for (SitePageLoad* load : pages) {
    if (load->sites) continue;
    load->request = request;
    std::get<uint32_t>(key) = load->page_index;
    load->sites = context.resources.site_pages.find_value(key).value_or(nullptr);
    if (!load->sites) missing_pages.push_back(load);
  }
  if (missing_pages.empty()) return;
  if (!suits_node_selection(context, *sources->state, missing_pages)) {
    return start_sites_read(context, sources, missing_pages, /*reads_selected_sites=*/false,
                            output_fraction);
  }
  const std::shared_ptr<const SlotSources> task_sources = make_task_sources(*sources);
  for (std::span remaining = missing_pages; !remaining.empty();) {
    const size_t page_count = std::min(remaining.size(), tuning::kMaxTaskPageCount);
    start_sites_read(context, task_sources, remaining.first(page_count),
                     /*reads_selected_sites=*/true, output_fraction);
    remaining = remaining.subspan(page_count);
  }
}

SitePageTask::SitePageTask(const SitePageLoad& load)
    : request(load.request),
      page_index(load.page_index),
      task_page_index(load.task_page_index),
      reads_selected_sites(load.reads_selected_sites),
      page(load.page),
      sites(load.sites),
      data(load.sites ? nullptr : load.read->get_data()) {}

uint32_t SitePageTask::count_stored_sites(std::span<const SiteRange> selected_ranges) const {
  return data->task_result && reads_selected_sites ? count_range_sites(selected_ranges)
                                                   : page.site_count;
}

Result<uint64_t> SitePageTask::measure_page(std::span<const SiteRange> selected_ranges) const {
  if (sites) return uint64_t{0};
  const StoredPage stored =
      FIDELIS_TRY(data->task_result ? view_task_result(*this, selected_ranges)
                                    : data->index.site->open_page(page_index, request->projection,
                                                                  data->fragments));
  return stored.measure_page(request->projection);
}

Result<std::shared_ptr<const SiteBlock>> SitePageTask::decode_page(
    std::span<const SiteRange> selected_ranges, SiteRange part) const {
  if (sites) return sites;
  const auto share_sites = [&](SiteBlock decoded) {
    if (interleaves_info) {
      interleave_info(decoded.info);
      interleave_info(decoded.structural_info);
    }
    return std::make_shared<const SiteBlock>(std::move(decoded));
  };
  std::vector<uint32_t> rows;
  if (part.count > 0) {
    const std::vector<uint32_t> selected_rows = list_range_sites(selected_ranges);
    rows.assign(selected_rows.begin() + part.first, selected_rows.begin() + part.get_end());
  }
  if (data->task_result) {
    if (reads_selected_sites) std::iota(rows.begin(), rows.end(), part.first);
    return share_sites(FIDELIS_TRY(FIDELIS_TRY(view_task_result(*this, selected_ranges))
                                       .decode_rows(request->projection, rows)));
  }
  const SiteChunkReader& reader = *data->index.site;
  if (const uint32_t count = reader.get_pages()[page_index].site_count; count != page.site_count) {
    return make_error(ErrorCode::kCorruption, "page_index={} has site_count={}, expected {}",
                      page_index, count, page.site_count);
  }
  // The node of a task has declined it, or is down.
  if (reads_selected_sites && rows.empty()) rows = list_range_sites(selected_ranges);
  return share_sites(FIDELIS_TRY(request->decode_page(reader, page_index, data->fragments, rows)));
}

void SitePageTask::cache_page(ScanResources& resources,
                              std::shared_ptr<const SiteBlock> decoded) const {
  if (!data || data->task_result || reads_selected_sites || resources.options.site_cache_bytes == 0)
    return;
  const size_t size_bytes = decoded->get_memory_size();
  resources.site_pages.insert_value(
      {data->digest, page_index, request->projection, request->replaces_all_spans()},
      std::move(decoded), size_bytes);
}

uint64_t SitePageTask::count_useful_bytes(const SitePageLoad& load) const {
  return data ? load.size_bytes * load.count_selected_sites() / page.site_count : 0;
}

}  // namespace fidelis
