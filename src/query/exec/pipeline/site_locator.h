#pragma once

#include <memory>
#include <vector>

#include "query/exec/pipeline/site_page_load.h"

namespace fidelis {

/// The `span` of a page is null, and `span_indexes` has its index.
struct FoundPages {
  std::vector<SitePageLoad> pages;
  std::vector<uint32_t> span_indexes;
};

/// What a probe has found for a scan.
struct LocatedBatch {
  /// One per GroupPlan, or none if the scan has other regions.
  std::vector<FoundPages> groups;
  /// The scan's own search is then no repetition of a user's.
  bool has_node_search = false;
};

/// Finds the sites of a GroupPlan that overlap the regions. For few sites, or short regions, it
/// asks the chunk's node, in one round trip. Otherwise it reads the index, and then the pages on a
/// region's edge; the client caches both. Destroying it cancels it.
class SiteLocator : public std::enable_shared_from_this<SiteLocator> {
 public:
  SiteLocator(BatchContext& context, const GroupPlan& group,
              std::shared_ptr<const std::string> description);

  /// Takes the next step if its input has arrived. Returns true once the pages are known.
  bool advance_search(bool is_blocking_output);

  /// Valid once advance_search() has returned true. The pages have selected sites, and are in site
  /// order.
  std::vector<SitePageLoad> take_pages() { return std::move(pages_); }
  /// As take_pages(), for another BatchPlan of the same regions.
  FoundPages release_pages();
  bool has_node_search() const { return read_ && read_->get_data()->task_result; }
  const std::shared_ptr<const SlotSources>& get_sources() const { return sources_; }

 private:
  struct EdgePage {
    SitePageLoad* load;
    std::span<const PositionRange> regions;
  };
  struct FilteredPage {
    std::shared_ptr<const SiteBlock> sites;
    std::vector<SiteRange> ranges;
  };

  /// What a search tells the node of ScanRequest::id_hashes.
  enum class IdList : uint8_t { kNone, kHashes, kKey, kKeyAndHashes };

  bool has_short_regions() const;
  bool suits_node_search() const;
  bool suits_id_search() const;
  /// Notes the request, and returns whether the client has recently made a similar one.
  bool record_repetition() const;
  void start_node_search(IdList id_list);
  /// Whether the node has answered a search by IdList::kKey without searching.
  bool has_unknown_id_list() const;
  /// Sends the hashes, or else lets the client search.
  void repeat_id_search();
  void parse_node_search();
  void adopt_pages(FoundPages found);
  Status list_pages();
  void load_edge_pages();
  void start_filter(const EdgePage& edge);
  void finish_filter(SitePageLoad& load, const SitePageTask& task, Result<FilteredPage> filtered);
  void fail_scan(const Error& error) const;

  BatchContext& context_;
  const GroupPlan& group_;
  std::shared_ptr<const SlotSources> sources_;
  /// Of the node's search, or else of the index. Null if a probe has found the pages.
  std::shared_ptr<SlotRead> read_;
  IdList id_list_ = IdList::kNone;
  bool has_used_read_ = false;
  bool has_listed_pages_ = false;
  std::vector<SitePageLoad> pages_;
  std::vector<EdgePage> edge_pages_;
  bool keeps_edge_pages_ = false;
  size_t started_filter_count_ = 0;
  size_t finished_filter_count_ = 0;
};

}  // namespace fidelis
