#pragma once

#include <memory>
#include <span>
#include <vector>

#include "query/scan/pipeline/batch_context.h"
#include "query/scan/pipeline/site_selection.h"

namespace fidelis {

/// A site page on its way from the client's cache or from a node to a worker.
struct SitePageLoad {
  const SelectedSpan* span = nullptr;
  uint32_t page_index = 0;
  SitePage page;
  /// The selected sites, relative to the page.
  std::vector<SiteRange> ranges;
  /// As Manifest.hidden_info_key_indexes; set by start_page_loads().
  std::vector<int32_t> hidden_key_indexes;
  /// As lacks_symbolic_spans(); set by start_page_loads().
  bool extends_spans = false;
  /// Set when the page is decoded already; otherwise `read` fetches it.
  std::shared_ptr<const SiteBlock> sites;
  std::shared_ptr<SlotRead> read;

  bool has_arrived() const { return sites || read->get_data(); }
  uint32_t count_selected_sites() const;
};

/// Takes `columns` of `pages` from the client's cache, and starts one read for the others.
void start_page_loads(FetchContext& context, const std::shared_ptr<const SlotSources>& sources,
                      const SlotData& index_data, SiteColumnMask columns,
                      std::span<SitePageLoad* const> pages, double output_fraction = 0);

/// What a worker needs to decode a page that has arrived. It may outlive the scan.
struct SitePageTask {
  SitePageTask(const SitePageLoad& load, SiteColumnMask page_columns);

  /// Errors: kCorruption.
  Result<std::shared_ptr<const SiteBlock>> decode_page() const;
  /// Call it on the control thread with the result of decode_page().
  void cache_page(ScanResources& resources, std::shared_ptr<const SiteBlock> decoded) const;
  /// Returns the selected sites' share of the page's compressed bytes; zero for a cached page.
  uint64_t count_useful_bytes(const SitePageLoad& load) const;

  uint32_t page_index;
  uint32_t site_count;
  SiteColumnMask columns;
  bool extends_spans;
  std::vector<int32_t> hidden_key_indexes;
  std::shared_ptr<const SiteBlock> sites;
  std::shared_ptr<const SlotData> data;
};

}  // namespace fidelis
