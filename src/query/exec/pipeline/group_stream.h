#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "query/exec/pipeline/carrier_search.h"
#include "query/exec/pipeline/row_queue.h"
#include "query/exec/pipeline/site_locator.h"
#include "query/exec/pipeline/site_page_queue.h"
#include "query/exec/pipeline/tile_stream.h"

namespace fidelis {

/// The sites of a slab, in order, and its cells.
struct SlabRows {
  std::vector<SiteSlice> sites;
  std::shared_ptr<BatchSlab> slab;
};

struct WindowChoice {
  RankRange ranks;
  /// An estimate of the compressed cells and site pages.
  uint64_t size_bytes = 0;
};

/// The sites of one GroupPlan: its site pages joined with its TileStreams. Opening locates the
/// sites and opens the tiles.
class GroupStream final : public SiteStream<SlabRows> {
 public:
  /// Starts reading the site index and the tile indexes, in one round trip. With a CarrierSearch,
  /// the tiles are opened after it, because their sources depend on its result.
  GroupStream(BatchContext& context, const GroupPlan& group, SitePageQueue& pages);

  bool advance_opening(bool is_blocking_output) override;
  void request_window(RankRange ranks, double output_fraction) override;
  bool check_arrival() override;
  SlabRows make_slab(RankRange ranks) override;
  void release_window(uint32_t end_rank) override;

  const GroupPlan& get_plan() const { return group_; }
  /// The methods below need an open stream.
  uint32_t get_site_count() const { return selection_.get_site_count(); }
  bool has_unrequested_sites() const { return requested_rank_ < get_site_count(); }
  bool is_finished() const { return !has_unrequested_sites() && windows_.empty(); }
  /// A slab may need the site pages of this many sites.
  uint32_t get_unit_site_count() const { return long_unit_site_count_; }

  /// Returns the next window, of up to about `max_size_bytes`.
  WindowChoice choose_window(uint64_t max_size_bytes) const;
  /// Returns the next slab of the oldest window, which has arrived. It is empty until its site
  /// pages are decoded.
  RankRange choose_slab() const { return {produced_rank_, choose_slab_end(windows_.front())}; }

 private:
  struct Window {
    uint32_t end_rank;
    /// The leading tiles that have arrived.
    size_t arrived_count = 0;
    bool is_blocking_output = false;
    /// Of the latest slab, unless a tile is staged.
    std::shared_ptr<const SlabInput> shared_input;
  };

  bool advance_selection(bool is_blocking_output);
  void open_tiles(uint32_t site_count, uint32_t run_count);
  void open_tile(const TileSamples& samples, const proto::LocatedSlot& located, uint32_t site_count,
                 uint32_t run_count, const std::shared_ptr<SparseGenotypeSource>& sparse_source);
  void finish_opening();
  /// Applies TileStream::limit_long_units(), unless the prefetch holds those of all tiles.
  void limit_long_units();
  /// Divides the memory for parts between the tiles that read them.
  void choose_part_size();
  void update_unit_site_count();
  double estimate_site_size() const;
  void request_pages(uint32_t end_rank, double output_fraction);
  uint32_t choose_slab_end(const Window& window) const;
  /// Returns the end of GT's unit, or `unit_end` if its cells take too much memory.
  uint32_t extend_slab(const Window& window, uint32_t unit_end) const;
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
  bool limits_long_units_ = false;
  uint32_t unit_site_count_ = 1;
  /// The shortest unit of GT if the batch has sites for many of them, and otherwise
  /// `unit_site_count_`.
  uint32_t long_unit_site_count_ = 1;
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
