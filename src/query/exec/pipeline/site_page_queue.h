#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "query/exec/pipeline/selected_sites.h"
#include "query/exec/pipeline/site_page_load.h"

namespace fidelis {

/// The selected site pages of one batch, in output order. Pages wait in it compressed, and only
/// the first few are decoded, on the pool. A **large** page, which exceeds
/// BatchLimits::max_page_size_bytes, is decoded one part at a time.
class SitePageQueue {
 public:
  explicit SitePageQueue(BatchContext& context) : context_(context) {}

  void push_page(SitePageLoad load, std::shared_ptr<const SlotSources> sources,
                 double output_fraction);

  /// Requests the next pages, up to BatchLimits::get_max_site_read_size(). A window is at least one
  /// codec unit, whose pages may take far more. start_decodes() requests those.
  void start_loads();

  /// Decodes the limit's number of pages, and more until they have `min_site_count` sites.
  void start_decodes(uint32_t min_site_count);

  /// Returns a position that the first site is not before; nothing when the queue is empty.
  std::optional<RowPosition> get_next_position() const;

  /// Returns how many sites from the start are decoded and together fit in `size_bytes`.
  uint32_t count_ready_sites(uint64_t size_bytes = std::numeric_limits<uint64_t>::max()) const;

  /// Whether a large page waits for the ready sites to be taken.
  bool awaits_large_page() const;

  /// Removes and returns the first `site_count` sites, which are ready.
  std::vector<SiteSlice> take_sites(uint32_t site_count);

 private:
  struct PageDecode;

  struct Entry {
    SitePageLoad load;
    std::shared_ptr<const SlotSources> sources;
    double output_fraction = 0;
    /// The sites that have not been taken. `page` is null until they are decoded.
    SiteSlice sites;
    /// The next part of a large page; `sites` is then the current part.
    std::shared_ptr<PageDecode> next_part;
    bool is_large = false;
    /// Held while a part is decoded, which may take scratch memory of the whole page's size.
    ByteBudget::Reservation reservation;
    /// Its share of `loaded_bytes_`, from its request until its last part is decoded.
    uint64_t loaded_bytes = 0;
  };

  void start_part_decodes();
  /// A page of over `max_size_bytes` is large.
  PageDecode take_input(Entry& entry, uint64_t max_size_bytes);
  void start_task(std::vector<PageDecode> decodes);

  BatchContext& context_;
  /// A copy, because a decode may outlive the scan.
  const std::shared_ptr<const std::vector<FieldId>> field_ids_ =
      std::make_shared<const std::vector<FieldId>>(context_.plan.batch->field_ids);
  std::deque<Entry> entries_;
  /// The entries from the start that have been requested, and the compressed bytes that they hold.
  size_t requested_count_ = 0;
  uint64_t loaded_bytes_ = 0;
  /// The entries from the start whose decoding has begun, and their sites.
  size_t started_count_ = 0;
  uint64_t started_site_count_ = 0;
};

}  // namespace fidelis
