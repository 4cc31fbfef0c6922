#pragma once

#include <memory>
#include <vector>

#include "query/scan/pipeline/site_page_load.h"

namespace fidelis {

/// Finds the sites of a GroupPlan that overlap the regions. The site index settles the pages that
/// lie inside a region, so only those on a region's edge are read. Destroying it cancels it.
class SiteLocator : public std::enable_shared_from_this<SiteLocator> {
 public:
  SiteLocator(BatchContext& context, const GroupPlan& group,
              std::shared_ptr<const std::string> description);

  /// Takes the next step if its input has arrived. Returns true once the pages are known.
  bool advance_search(bool is_blocking_output);

  /// These are valid once advance_search() has returned true. The pages have selected sites, and
  /// are in site order.
  std::vector<SitePageLoad> take_pages() { return std::move(pages_); }
  const SlotData& get_index_data() const { return *index_read_->get_data(); }
  const std::shared_ptr<const SlotSources>& get_sources() const { return sources_; }

 private:
  struct FilteredPage {
    std::shared_ptr<const SiteBlock> sites;
    std::vector<SiteRange> ranges;
  };

  void list_pages(const SelectedSpan& span);
  void load_edge_pages();
  void start_filter(SitePageLoad& load);
  void finish_filter(SitePageLoad& load, const SitePageTask& task, Result<FilteredPage> filtered);

  BatchContext& context_;
  const GroupPlan& group_;
  std::shared_ptr<const SlotSources> sources_;
  std::shared_ptr<SlotRead> index_read_;
  bool has_listed_pages_ = false;
  std::vector<SitePageLoad> pages_;
  /// The pages on a region's edge, and the columns that are read of them.
  std::vector<SitePageLoad*> edge_pages_;
  SiteColumnMask edge_columns_ = kSiteCore;
  bool keeps_edge_pages_ = false;
  size_t started_filter_count_ = 0;
  size_t finished_filter_count_ = 0;
};

}  // namespace fidelis
