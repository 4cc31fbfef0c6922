#pragma once

#include <memory>
#include <span>
#include <vector>

#include "operators/sites_operator.h"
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
  /// What is decoded of the page; set by start_page_loads().
  proto::SitesOperator request;
  /// If not empty, a node may send only the sites that overlap these. start_page_loads() clears it.
  std::span<const PositionRange> filter_regions;
  /// Set when the page, or its selected sites, is decoded already; otherwise `read` fetches it.
  std::shared_ptr<const SiteBlock> sites;
  std::shared_ptr<SlotRead> read;

  bool has_arrived() const { return sites || read->get_data(); }
  uint32_t count_selected_sites() const;
};

/// Takes `columns` of `pages` from the client's cache, and starts one read for the others.
/// A page with `filter_regions` gets a task instead, unless the client has lacked it before, and so
/// would use it again from its cache.
void start_page_loads(FetchContext& context, const std::shared_ptr<const SlotSources>& sources,
                      const SlotData& index_data, SiteColumnMask columns,
                      std::span<SitePageLoad* const> pages, double output_fraction = 0);

/// What a worker needs to decode a page that has arrived. It may outlive the scan.
struct SitePageTask {
  explicit SitePageTask(const SitePageLoad& load);

  /// Errors: kCorruption.
  Result<std::shared_ptr<const SiteBlock>> decode_page() const;
  /// Call it on the control thread with the result of decode_page().
  void cache_page(ScanResources& resources, std::shared_ptr<const SiteBlock> decoded) const;
  /// Returns the selected sites' share of the page's compressed bytes; zero for a cached page.
  uint64_t count_useful_bytes(const SitePageLoad& load) const;

  proto::SitesOperator request;
  SitePage page;
  std::shared_ptr<const SiteBlock> sites;
  std::shared_ptr<const SlotData> data;
};

}  // namespace fidelis
