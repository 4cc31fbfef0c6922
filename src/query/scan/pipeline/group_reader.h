#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "query/scan/pipeline/carrier_search.h"
#include "query/scan/pipeline/row_queue.h"
#include "query/scan/pipeline/site_locator.h"
#include "query/scan/pipeline/site_page_queue.h"
#include "query/scan/pipeline/tile_stream.h"

namespace fidelis {

/// Reads one GroupPlan of a batch. It first locates the sites and reads the indexes, then requests
/// windows of compressed bytes, and turns each window that has arrived into slabs.
class GroupReader {
 public:
  /// Starts reading the site index and the tile indexes, in one round trip. With a CarrierSearch,
  /// the tiles are opened after it, because their sources depend on its result.
  GroupReader(BatchContext& context, const GroupPlan& group, SitePageQueue& pages);

  /// Advances the opening. Returns true once windows can be requested.
  bool advance_opening(bool is_blocking_output);

  const GroupPlan& get_plan() const { return group_; }
  /// The methods below need an open reader.
  uint32_t get_site_count() const { return selection_.get_site_count(); }
  bool has_unrequested_sites() const { return requested_rank_ < get_site_count(); }
  bool is_finished() const { return !has_unrequested_sites() && windows_.empty(); }
  /// The shortest unit of the tiles.
  uint32_t get_unit_site_count() const { return unit_site_count_; }

  uint32_t get_requested_site_count() const { return requested_rank_; }
  /// Requests the cells and site pages of a window of up to about `max_size_bytes`. Returns its
  /// estimated size in bytes. `output_fraction` is as in ReadOrder.
  uint64_t request_window(uint64_t max_size_bytes, double output_fraction);

  /// Appends the next slab's rows to `rows`; returns false when its input has not arrived.
  /// Subtracts the size of a window that this finishes from `buffered_bytes`.
  bool produce_slab(RowQueue& rows, uint64_t& buffered_bytes);

 private:
  struct Window {
    uint32_t end_rank;
    uint64_t size_bytes;
    /// One per element of `tiles_`.
    std::vector<std::shared_ptr<TileRead>> tile_reads;
    /// The leading reads that have arrived.
    size_t arrived_count = 0;
    bool is_blocking_output = false;
    /// Of the latest slab, unless a tile is staged.
    std::shared_ptr<const SlabInput> shared_input;
  };

  bool advance_selection(bool is_blocking_output);
  void open_tiles(uint32_t site_count, uint32_t run_count);
  void open_tile(const TileSamples& samples, const proto::LocatedSlot& located, uint32_t site_count,
                 uint32_t run_count);
  void finish_opening();
  void update_unit_site_count();
  double estimate_site_size() const;
  uint32_t choose_window_end(uint64_t max_size_bytes) const;
  void request_pages(uint32_t end_rank, double output_fraction);
  bool check_arrival(Window& window);
  uint32_t choose_slab_end(const Window& window) const;
  std::shared_ptr<const SlabInput> make_slab_input(Window& window, RankRange ranks,
                                                   std::span<const SiteSlice> sites);

  BatchContext& context_;
  const GroupPlan& group_;
  SitePageQueue& pages_;
  const std::shared_ptr<const std::string> description_;
  const std::shared_ptr<SiteLocator> locator_;
  const bool searches_carriers_ = CarrierSearch::is_useful(context_, group_);
  std::optional<CarrierSearch> carrier_search_;
  bool has_selection_ = false;
  SiteSelection selection_;
  /// A deque, because their reads point to them.
  std::deque<TileStream> tiles_;
  bool is_open_ = false;
  uint32_t unit_site_count_ = 1;
  /// Compressed bytes per selected site.
  double site_size_bytes_ = 0;

  std::vector<SitePageLoad> page_loads_;
  size_t requested_page_count_ = 0;
  uint32_t requested_page_rank_ = 0;
  uint32_t requested_rank_ = 0;
  uint32_t produced_rank_ = 0;
  std::deque<Window> windows_;
};

}  // namespace fidelis
