#pragma once

#include <memory>
#include <span>
#include <vector>

#include "query/exec/pipeline/batch_context.h"
#include "query/exec/pipeline/site_selection.h"

namespace fidelis {

/// A site page on its way from the client's cache or from a node to a worker.
struct SitePageLoad {
  const SelectedSpan* span = nullptr;
  uint32_t page_index = 0;
  SitePage page;
  /// The stored size of the scan's columns of the whole page.
  uint64_t size_bytes = 0;
  /// The selected sites, relative to the page. Empty until they are known.
  std::vector<SiteRange> ranges;
  /// Set when the page, or its selected sites, is decoded already; otherwise `read` fetches it.
  std::shared_ptr<const SiteBlock> sites;
  /// These are set by start_page_loads().
  std::shared_ptr<const SiteRequest> request;
  std::shared_ptr<SlotRead> read;
  /// The page's index in the task of `read`.
  uint32_t task_page_index = 0;
  /// Whether `read` selects `ranges` instead of the whole page.
  bool reads_selected_sites = false;

  bool has_arrived() const { return sites || read->get_data(); }
  uint32_t count_selected_sites() const { return count_range_sites(ranges); }
};

/// Takes `pages` from the client's cache, and starts reads for the others. If few of their sites
/// are selected, the node sends only those.
void start_page_loads(FetchContext& context, const std::shared_ptr<const SlotSources>& sources,
                      const std::shared_ptr<const SiteRequest>& request,
                      std::span<SitePageLoad* const> pages, double output_fraction = 0);

/// What a worker needs to decode a page that has arrived. It may outlive the scan.
struct SitePageTask {
  explicit SitePageTask(const SitePageLoad& load);

  /// Returns about the memory of decode_page() without a part; zero for a cached page.
  Result<uint64_t> measure_page(std::span<const SiteRange> selected_ranges = {}) const;
  /// Returns the sites that measure_page() covers.
  uint32_t count_stored_sites(std::span<const SiteRange> selected_ranges) const;
  /// Returns the whole page, or only its `selected_ranges`. A non-empty `part` gives only those of
  /// the selected sites. Errors: kCorruption.
  Result<std::shared_ptr<const SiteBlock>> decode_page(
      std::span<const SiteRange> selected_ranges = {}, SiteRange part = {}) const;
  /// Call it on the control thread with the result of decode_page().
  void cache_page(ScanResources& resources, std::shared_ptr<const SiteBlock> decoded) const;
  /// Returns the selected sites' share of the page's compressed bytes; zero for a cached page.
  uint64_t count_useful_bytes(const SitePageLoad& load) const;

  std::shared_ptr<const SiteRequest> request;
  uint32_t page_index = 0;
  uint32_t task_page_index = 0;
  bool reads_selected_sites = false;
  SitePage page;
  std::shared_ptr<const SiteBlock> sites;
  std::shared_ptr<const SlotData> data;
  /// Whether a page that is not cached is converted with interleave_info().
  bool interleaves_info = false;
};

}  // namespace fidelis
