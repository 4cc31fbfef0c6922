#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "query/scan/pipeline/selected_sites.h"
#include "query/scan/pipeline/site_page_load.h"

namespace fidelis {

/// The selected site pages of one batch, in output order. Pages wait in it compressed, and only
/// the first few are decoded, on the pool.
class SitePageQueue {
 public:
  explicit SitePageQueue(BatchContext& context) : context_(context) {}

  void push_page(SitePageLoad load, std::shared_ptr<const std::string> description);

  /// Decodes the limit's number of pages, and more until they have `min_site_count` sites.
  void start_decodes(uint32_t min_site_count);

  /// Returns a position that the first site is not before; nothing when the queue is empty.
  std::optional<RowPosition> get_next_position() const;

  /// Returns how many sites from the start are decoded and together fit in `size_bytes`.
  uint32_t count_ready_sites(uint64_t size_bytes = std::numeric_limits<uint64_t>::max()) const;

  /// Removes and returns the first `site_count` sites, which are ready.
  std::vector<SiteSlice> take_sites(uint32_t site_count);

 private:
  struct Entry {
    SitePageLoad load;
    std::shared_ptr<const std::string> description;
    /// The sites that have not been taken. `page` is null until they are decoded.
    SiteSlice sites;
  };

  struct PageDecode;

  PageDecode take_input(Entry& entry);
  void start_task(std::vector<PageDecode> decodes);

  BatchContext& context_;
  /// A copy, because a decode may outlive the scan.
  const std::shared_ptr<const std::vector<FieldId>> field_ids_ =
      std::make_shared<const std::vector<FieldId>>(context_.plan.batch->field_ids);
  std::deque<Entry> entries_;
  /// The entries from the start whose decoding has begun, and their sites.
  size_t started_count_ = 0;
  uint64_t started_site_count_ = 0;
};

}  // namespace fidelis
