#pragma once

#include <memory>
#include <vector>

#include "query/exec/pipeline/batch_plan.h"
#include "query/exec/pipeline/site_page_load.h"

namespace fidelis {

/// Asks the nodes at which sites of a GroupPlan the selected samples may carry an ALT allele, so
/// that no other column is read for the other sites. Destroying it cancels it.
class CarrierSearch {
 public:
  /// Whether the scan may omit those sites, and is likely to save more than the search costs.
  static bool is_useful(const BatchContext& context, const GroupPlan& group);

  /// Starts the tasks for the selected sites of `pages`.
  CarrierSearch(BatchContext& context, const GroupPlan& group, std::span<const SitePageLoad> pages,
                std::shared_ptr<const std::string> description);

  /// Returns true once all results have arrived.
  bool advance_search(bool is_blocking_output);

  /// Removes the sites without a carrier from `pages`, and the pages that are left empty. A page
  /// that is decoded already keeps its sites.
  void narrow_pages(std::vector<SitePageLoad>& pages) const;

 private:
  /// `task` has only its `site_count` sites.
  void start_tasks(proto::TileTask task, uint32_t site_count);

  BatchContext& context_;
  const GroupPlan& group_;
  const std::shared_ptr<const std::string> description_;
  std::vector<std::shared_ptr<SlotRead>> reads_;
  /// By site index in the site group.
  std::vector<uint64_t> site_bits_;
};

}  // namespace fidelis
