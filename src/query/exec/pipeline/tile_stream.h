#pragma once

#include <list>
#include <memory>
#include <span>
#include <vector>

#include "query/exec/pipeline/batch_context.h"
#include "query/exec/pipeline/batch_slab.h"
#include "query/exec/pipeline/site_stream.h"
#include "query/exec/pipeline/sparse_genotypes.h"

namespace fidelis {

/// Reads some fields of one tile along one GroupPlan. Its reads follow the units of the layout that
/// serves it, so that a long unit is fetched and decoded once however short the windows are.
class TileStream final : public SiteStream<SlabTile> {
 public:
  /// Starts reading the index, unless the node decodes. Before any method but advance_opening(),
  /// `selection` is filled in and choose_frame_size() is called. `result_site_bytes` is
  /// estimate_result_site_bytes(). Unless `sparse_source` is null, it serves the tile until it
  /// fails.
  TileStream(BatchContext& context, SlotSources sources, const TileSamples& samples,
             std::span<const FieldId> field_ids, const SiteSelection& selection,
             double result_site_bytes, std::shared_ptr<SparseGenotypeSource> sparse_source);

  bool advance_opening(bool is_blocking_output) override;
  void request_window(RankRange ranks, double output_fraction) override;
  bool check_arrival() override;
  SlabTile make_slab(RankRange ranks) override;
  void release_window(uint32_t end_rank) override;

  /// Whether check_arrival() has yet to replace the failed sparse read of the oldest window.
  bool has_failed_sparse_read() const {
    const auto& pages = reads_.front().sparse_read;
    return pages && !pages->read && pages->tiles.empty();
  }

  /// Makes that replacement end at `end_rank`, the end of the window. The later windows of the
  /// failed read get their own, so that the tile never holds the cells of a whole sparse page.
  void split_failed_sparse_read(uint32_t end_rank);

  void choose_frame_size();
  /// These two describe the layout or the Cells result that last served the tile.
  uint32_t get_unit_site_count() const {
    if (reads_sparse_chunk()) return kGenotypeUnitSiteCount;
    return reader_ ? get_unit_site_count(*reader_) : frame_site_count_;
  }
  /// The same for GT, whose unit may hold several of the other fields'.
  uint32_t get_aligned_site_count() const {
    if (reads_sparse_chunk()) return kGenotypeUnitSiteCount;
    return reader_ ? reader_->get_aligned_site_count() : frame_site_count_;
  }
  bool is_sample_major() const { return reader_ && reader_->get_layout() == Layout::kSampleMajor; }
  double get_estimated_cost() const { return sources_->ranking.front().cost_bytes; }
  /// Returns the compressed bytes of the whole selection.
  uint64_t measure_selection() const;
  /// Returns the share of those bytes that belongs to the selected cells.
  uint64_t count_useful_bytes() const;

  /// Returns the end of the ranks that the reads so far cover. No window may cross it.
  uint32_t get_requested_end() const { return requested_end_rank_; }
  /// make_slab() stages up to `site_count` sites of a unit that continues past its slab.
  void set_max_stage_site_count(uint32_t site_count) { max_stage_site_count_ = site_count; }

  /// Returns the compressed bytes of the selected sites of two sample-major units: one is read
  /// while its predecessor is in use.
  uint64_t estimate_long_unit_size() const;
  /// From now on, the tile holds sample-major units only if they fit
  /// BatchContext::long_unit_budget. Otherwise it reads them in **parts**, with the Cells operator.
  void limit_long_units();
  /// Corrects estimate_long_unit_size() with the index of a sample-major source.
  void measure_long_unit();
  /// For a tile that a sparse or a position-major chunk serves, returns the pages of one unit of
  /// its samples, which it would hold after a failure; otherwise 0.
  uint64_t estimate_fallback_unit_size() const;
  /// As limit_long_units(), with that estimate unless it is 0.
  void limit_fallback_units();
  /// Returns the compressed bytes per site of the next part, or 0 if the tile needs no parts.
  double reserve_next_read();
  void set_part_site_count(uint32_t site_count) { part_site_count_ = site_count; }

  size_t get_sample_count() const { return samples_.sample_indexes.size(); }

 private:
  /// One read, which may serve several windows.
  struct TileRead {
    std::shared_ptr<SlotRead> slot_read;
    RankRange ranks;
    /// Set on arrival, if the node has run the Cells operator.
    std::shared_ptr<const CellsResult> cells;
    bool has_arrived = false;
    /// In place of `slot_read`, unless it fails.
    std::shared_ptr<const SparseGenotypeRead> sparse_read;
  };

  uint32_t get_unit_site_count(const TileReader& reader) const {
    return reads_only_genotypes_ ? reader.get_aligned_site_count() : reader.get_unit_site_count();
  }
  bool may_hold_long_units() const { return !limits_long_units_ || long_unit_reservation_; }
  bool reads_sparse_chunk() const { return sparse_source_ && sparse_source_->is_usable(); }
  std::shared_ptr<SlotRead> start_slot_read(RankRange ranks, double output_fraction);
  /// Replaces a sparse read that has failed.
  bool check_sparse_arrival(TileRead& read);
  void record_source(const SlotData& data);
  std::shared_ptr<const proto::TileTask> make_task(RankRange ranks) const;
  Result<std::vector<ByteRange>> plan_ranges(const TileReader& reader, RankRange ranks) const;

  BatchContext& context_;
  const std::shared_ptr<const SlotSources> sources_;
  const TileSamples& samples_;
  const std::span<const FieldId> field_ids_;
  const bool reads_only_genotypes_ = context_.plan.batch->selects_only_genotypes();
  const SiteSelection& selection_;
  std::shared_ptr<SparseGenotypeSource> sparse_source_;
  std::shared_ptr<SlotRead> index_read_;
  const double result_site_bytes_;
  uint32_t frame_site_count_ = 1;
  uint64_t measured_unit_bytes_ = 0;
  bool limits_long_units_ = false;
  ByteBudget::Reservation long_unit_reservation_;
  uint32_t part_site_count_ = 1;
  /// Of the latest read. The reader is null if the node decoded it.
  Source source_ = Source::kSecondary;
  std::shared_ptr<const TileReader> reader_;
  /// Of the Cells results so far.
  uint64_t result_useful_bytes_ = 0;
  uint32_t result_site_count_ = 0;
  /// The first covers the oldest window.
  std::list<TileRead> reads_;
  /// Outlives its windows, because the next read reuses its boundary pages.
  std::shared_ptr<SlotRead> latest_read_;
  uint32_t requested_end_rank_ = 0;
  uint32_t max_stage_site_count_ = 0;
  std::shared_ptr<StagedTile> stage_;
  uint32_t stage_end_rank_ = 0;
};

}  // namespace fidelis
