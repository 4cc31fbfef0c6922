#include "query/scan/pipeline/site_page_load.h"

#include "model/info_keys.h"
#include "model/record_span.h"

namespace fidelis {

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
    load->extends_spans = extends_spans;
    load->hidden_key_indexes.assign(hidden_keys.begin(), hidden_keys.end());
    load->sites =
        context.resources.site_pages
            .find_value({index_data.digest, load->page_index, columns, load->hidden_key_indexes})
            .value_or(nullptr);
    if (!load->sites) page_indexes.push_back(load->page_index);
  }
  if (page_indexes.empty()) return;

  const auto plan_ranges = [page_indexes,
                            columns](const OpenedIndex& index) -> Result<std::vector<ByteRange>> {
    // A withdrawal may have replaced the chunk since the pages were chosen.
    if (page_indexes.back() >= index.site->get_pages().size()) {
      return make_error(ErrorCode::kCorruption, "no page_index={}", page_indexes.back());
    }
    return index.site->plan_ranges(page_indexes, columns);
  };
  const auto read = SlotRead::start_read(context, sources, {plan_ranges, output_fraction});
  for (SitePageLoad* load : pages) {
    if (!load->sites) load->read = read;
  }
}

SitePageTask::SitePageTask(const SitePageLoad& load, SiteColumnMask page_columns)
    : page_index(load.page_index),
      site_count(load.page.site_count),
      columns(page_columns),
      extends_spans(load.extends_spans),
      hidden_key_indexes(load.hidden_key_indexes),
      sites(load.sites),
      data(load.sites ? nullptr : load.read->get_data()) {}

Result<std::shared_ptr<const SiteBlock>> SitePageTask::decode_page() const {
  if (sites) return sites;
  SiteBlock decoded =
      FIDELIS_TRY(data->index.site->decode_page(page_index, columns, data->fragments));
  if (decoded.get_site_count() != site_count) {
    return make_error(ErrorCode::kCorruption, "page_index={} has site_count={}, expected {}",
                      page_index, decoded.get_site_count(), site_count);
  }
  if (extends_spans) extend_symbolic_spans(decoded);
  remove_info_keys(hidden_key_indexes, decoded.info);
  return std::make_shared<const SiteBlock>(std::move(decoded));
}

void SitePageTask::cache_page(ScanResources& resources,
                              std::shared_ptr<const SiteBlock> decoded) const {
  if (!data || resources.options.site_cache_bytes == 0) return;
  const size_t size_bytes = decoded->get_memory_size();
  resources.site_pages.insert_value({data->digest, page_index, columns, hidden_key_indexes},
                                    std::move(decoded), size_bytes);
}

uint64_t SitePageTask::count_useful_bytes(const SitePageLoad& load) const {
  if (!data) return 0;
  return sum_range_sizes(data->index.site->plan_ranges({&page_index, 1}, columns)) *
         load.count_selected_sites() / site_count;
}

}  // namespace fidelis
