#include "query/exec/pipeline/group_stream.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "query/exec/pipeline/tuning.h"

namespace fidelis {

GroupStream::GroupStream(BatchContext& context, const GroupPlan& group, SitePageQueue& pages)
    : context_(context),
      group_(group),
      pages_(pages),
      description_(describe_group(*context.plan.batch->manifest, group)),
      locator_(std::make_shared<SiteLocator>(context, group, description_)) {
  if (!searches_carriers_) open_tiles(group.estimated_site_count, group.region_count);
}

void GroupStream::open_tiles(uint32_t site_count, uint32_t run_count) {
  const auto sparse_sources = SparseGenotypeSource::open_sources(
      context_, group_.spans.front().site_group_index, selection_);
  for (size_t i = 0; i < group_.tile_slots.size(); ++i) {
    open_tile(context_.plan.tiles[i], *group_.tile_slots[i], site_count, run_count,
              sparse_sources[i]);
  }
}

void GroupStream::open_tile(const TileSamples& samples, const proto::LocatedSlot& located,
                            uint32_t site_count, uint32_t run_count,
                            const std::shared_ptr<SparseGenotypeSource>& sparse_source) {
  const BatchPlan& plan = context_.plan;
  const auto make_shape = [&](std::span<const FieldId> field_ids) {
    TileReadShape shape = make_read_shape(*plan.batch->manifest, located.slot().site_group_index(),
                                          samples, field_ids);
    shape.selected_site_count = site_count;
    shape.site_run_count = run_count;
    shape.max_decoded_site_count = std::max(
        1.0, std::max(context_.limits.max_slab_size_bytes, context_.limits.max_stage_size_bytes) /
                 (tuning::kDecodedFieldBytes * plan.batch->field_ids.size() *
                  plan.batch->sample_indexes.size()));
    return shape;
  };
  const auto add_stream = [&](std::span<const FieldId> field_ids) {
    const TileReadShape shape = make_shape(field_ids);
    tiles_.emplace_back(
        context_,
        SlotSources{context_.get_slot_state(located),
                    context_.fetch.rank_sources(located, shape, context_.request.layout),
                    description_},
        samples, field_ids, selection_, estimate_result_site_bytes(located.slot(), shape),
        sparse_source);
  };

  if (plan.packs_genotypes || plan.sample_major_field_ids.empty() ||
      plan.position_major_field_ids.empty()) {
    return add_stream(plan.batch->field_ids);
  }
  const std::vector<RankedSource> ranking = context_.fetch.rank_sources(
      located, make_shape(plan.position_major_field_ids), context_.request.layout);
  if (ranking.front().source != Source::kSecondary) return add_stream(plan.batch->field_ids);
  add_stream(plan.position_major_field_ids);
  add_stream(plan.sample_major_field_ids);
}

bool GroupStream::advance_opening(bool is_blocking_output) {
  if (is_open_) return true;
  bool has_inputs = has_selection_ || advance_selection(is_blocking_output);
  for (TileStream& tile : tiles_) has_inputs &= tile.advance_opening(is_blocking_output);
  if (has_inputs) finish_opening();
  return is_open_;
}

bool GroupStream::advance_selection(bool is_blocking_output) {
  if (!carrier_search_) {
    if (!locator_->advance_search(is_blocking_output)) return false;
    page_loads_ = locator_->take_pages();
    if (searches_carriers_) carrier_search_.emplace(context_, group_, page_loads_, description_);
  }
  if (carrier_search_) {
    if (!carrier_search_->advance_search(is_blocking_output)) return false;
    carrier_search_->narrow_pages(page_loads_);
    carrier_search_.reset();
  }
  for (const SitePageLoad& load : page_loads_) {
    for (const SiteRange& range : load.ranges) {
      selection_.add_range({load.page.first_site_index + range.first, range.count});
    }
  }
  // The sites of a page lie in one codec unit or two, and so cost the disk about one range.
  if (searches_carriers_ && get_site_count() > 0) open_tiles(get_site_count(), page_loads_.size());
  has_selection_ = true;
  return true;
}

void GroupStream::finish_opening() {
  is_open_ = true;
  if (get_site_count() == 0) return;
  for (TileStream& tile : tiles_) tile.choose_frame_size();
  limit_long_units();
  update_unit_site_count();
  site_size_bytes_ = estimate_site_size();
}

void GroupStream::limit_long_units() {
  uint64_t size_bytes = 0;
  for (TileStream& tile : tiles_) tile.measure_long_unit();
  uint64_t fallback_bytes = 0;
  for (const TileStream& tile : tiles_) {
    size_bytes += tile.estimate_long_unit_size();
    fallback_bytes += tile.estimate_fallback_unit_size();
  }
  const uint64_t max_size_bytes =
      std::max(context_.limits.max_prefetch_size_bytes, tuning::kMinLimitedUnitBytes);
  limits_long_units_ = std::max(size_bytes, fallback_bytes) > max_size_bytes;
  if (!limits_long_units_) return;
  for (TileStream& tile : tiles_) {
    tile.limit_fallback_units();
    if (size_bytes > max_size_bytes) tile.limit_long_units();
  }
}

void GroupStream::choose_part_size() {
  double site_bytes = 0;
  for (TileStream& tile : tiles_) site_bytes += tile.reserve_next_read();
  if (site_bytes == 0) return;
  const uint64_t part_bytes =
      context_.limits.max_stage_size_bytes - (context_.long_unit_budget.get_used_bytes() / 2);
  const auto site_count =
      static_cast<uint32_t>(std::clamp<double>(part_bytes / site_bytes, 1, tuning::kPartSiteCount));
  // Parts of different lengths then end together, and a window ends with each.
  for (TileStream& tile : tiles_) tile.set_part_site_count(std::bit_floor(site_count));
}

void GroupStream::update_unit_site_count() {
  if (tiles_.empty()) return;
  unit_site_count_ = long_unit_site_count_ = std::numeric_limits<uint32_t>::max();
  for (const TileStream& tile : tiles_) {
    unit_site_count_ = std::min(unit_site_count_, tile.get_unit_site_count());
    long_unit_site_count_ = std::min(long_unit_site_count_, tile.get_aligned_site_count());
  }
  if (context_.estimated_site_count / long_unit_site_count_ < tuning::kMinLongSlabCount)
    long_unit_site_count_ = unit_site_count_;
}

double GroupStream::estimate_site_size() const {
  double measured_bytes = 0;
  double measured_cost = 0;
  double total_cost = 0;
  for (size_t i = 0; i < tiles_.size(); ++i) {
    total_cost += tiles_[i].get_estimated_cost();
    if (i >= tuning::kMeasuredTileCount) continue;
    measured_bytes += tiles_[i].measure_selection();
    measured_cost = total_cost;
  }
  // Whole pages, which are what arrives when a node cannot select their sites.
  uint64_t site_column_bytes = 0;
  for (const SitePageLoad& load : page_loads_)
    site_column_bytes += load.sites ? 0 : load.size_bytes;
  const double cell_bytes = tiles_.empty() ? 0 : measured_bytes * total_cost / measured_cost;
  return (cell_bytes + site_column_bytes + 1) / get_site_count();
}

WindowChoice GroupStream::choose_window(uint64_t max_size_bytes) const {
  // The remaining sites are divided evenly, so that the last window is not a sliver.
  const double remaining_count = get_site_count() - requested_rank_;
  const double window_count = std::clamp(
      std::ceil(remaining_count * site_size_bytes_ / (max_size_bytes + 1)), 1.0, remaining_count);
  const auto last_rank =
      requested_rank_ + static_cast<uint32_t>(remaining_count / window_count) - 1;
  uint32_t end_rank = selection_.find_unit_end(last_rank, unit_site_count_);
  // A read of a longer unit ends the window, which would otherwise fetch that unit again.
  for (const TileStream& tile : tiles_) {
    if (tile.get_requested_end() > requested_rank_) {
      end_rank = std::min(end_rank, tile.get_requested_end());
    }
  }
  return {{requested_rank_, end_rank},
          static_cast<uint64_t>((end_rank - requested_rank_) * site_size_bytes_) + 1};
}

void GroupStream::request_window(RankRange ranks, double output_fraction) {
  requested_rank_ = ranks.end;
  request_pages(ranks.end, output_fraction);
  windows_.push_back({ranks.end});
  if (limits_long_units_) choose_part_size();
  for (TileStream& tile : tiles_) tile.request_window(ranks, output_fraction);
}

void GroupStream::request_pages(uint32_t end_rank, double output_fraction) {
  while (requested_page_rank_ < end_rank) {
    SitePageLoad& load = page_loads_[requested_page_count_++];
    requested_page_rank_ += load.count_selected_sites();
    pages_.push_page(std::move(load), locator_->get_sources(), output_fraction);
  }
  pages_.start_loads();
}

bool GroupStream::check_arrival() {
  Window& window = windows_.front();
  if (window.arrived_count == tiles_.size()) return true;
  // The first pass marks every pending read as blocking the output. Later ones stop at the first.
  bool visits_all_reads = !std::exchange(window.is_blocking_output, true);
  for (size_t i = window.arrived_count; i < tiles_.size(); ++i) {
    // All tiles of a sparse chunk start their own reads together.
    if (tiles_[i].has_failed_sparse_read()) {
      visits_all_reads = true;
      tiles_[i].split_failed_sparse_read(window.end_rank);
    }
    const bool has_arrived = tiles_[i].check_arrival();
    if (has_arrived && i == window.arrived_count) ++window.arrived_count;
    if (!has_arrived && !visits_all_reads) return false;
  }
  if (window.arrived_count < tiles_.size()) return false;
  update_unit_site_count();
  return true;
}

uint32_t GroupStream::choose_slab_end(const Window& window) const {
  const BatchLimits& limits = context_.limits;
  const uint32_t unit_end =
      std::min(window.end_rank, selection_.find_unit_end(produced_rank_, unit_site_count_));
  if (const uint32_t ready_count = pages_.count_ready_sites();
      produced_rank_ + ready_count < unit_end) {
    if (ready_count == 0 || !pages_.awaits_large_page()) return produced_rank_;
    return produced_rank_ + std::max(1U, pages_.count_ready_sites(limits.max_slab_size_bytes));
  }
  const uint32_t target_end =
      produced_rank_ + pages_.count_ready_sites(limits.target_slab_size_bytes);
  if (target_end >= window.end_rank) return window.end_rank;
  if (target_end >= unit_end) return selection_.find_unit_start(target_end, unit_site_count_);
  const uint32_t cached_count =
      pages_.count_ready_sites(tuning::kUncachedSlabFactor * limits.target_slab_size_bytes);
  if (cached_count < unit_site_count_) {
    if (const uint32_t end = extend_slab(window, unit_end); end > unit_end) return end;
  }
  // A unit over the maximum is cut into equal parts, each of which decodes it again.
  const uint32_t unit_count = unit_end - produced_rank_;
  const bool is_sample_major =
      !tiles_.empty() && std::ranges::all_of(tiles_, &TileStream::is_sample_major);
  // Nothing is staged when all the units are long, so the slab may take that memory instead.
  const uint64_t max_size_bytes =
      std::max(limits.max_slab_size_bytes, is_sample_major ? limits.max_stage_size_bytes : 0);
  const uint32_t max_count = std::max(1U, pages_.count_ready_sites(max_size_bytes));
  const uint32_t part_count = (unit_count + max_count - 1) / max_count;
  return produced_rank_ + unit_count / part_count;
}

uint32_t GroupStream::extend_slab(const Window& window, uint32_t unit_end) const {
  const uint32_t end =
      std::min(window.end_rank, selection_.find_unit_end(produced_rank_, long_unit_site_count_));
  const uint32_t max_count = pages_.count_ready_sites(context_.limits.max_slab_size_bytes / 2);
  return end - produced_rank_ <= max_count ? end : unit_end;
}

std::shared_ptr<const SlabInput> GroupStream::make_slab_input(Window& window, RankRange ranks,
                                                              std::span<const SiteSlice> sites) {
  const uint32_t site_count = ranks.end - ranks.first;
  if (window.shared_input && window.shared_input->site_count == site_count)
    return window.shared_input;
  RowSizeModel stage_model{.site_size_bytes = 1};
  for (const TileStream& tile : tiles_) {
    if (tile.get_unit_site_count() > unit_site_count_)
      stage_model.sample_count += tile.get_sample_count();
  }
  const uint64_t stage_size_bytes = sum_slice_sizes(sites, stage_model);
  const auto max_stage_site_count = static_cast<uint32_t>(
      std::min<double>(get_site_count(),
                       1.0 * context_.limits.max_stage_size_bytes / stage_size_bytes * site_count));

  std::vector<SlabTile> tiles;
  tiles.reserve(tiles_.size());
  for (TileStream& tile : tiles_) {
    const bool has_longer_unit = tile.get_unit_site_count() > unit_site_count_;
    tile.set_max_stage_site_count(has_longer_unit ? max_stage_site_count : 0);
    tiles.push_back(tile.make_slab(ranks));
  }
  auto input = std::make_shared<const SlabInput>(std::move(tiles), site_count);
  if (stage_model.sample_count == 0 && input->stages.empty()) window.shared_input = input;
  return input;
}

SlabRows GroupStream::make_slab(RankRange ranks) {
  produced_rank_ = ranks.end;
  SlabRows rows{pages_.take_sites(ranks.end - ranks.first)};
  rows.slab = std::make_shared<BatchSlab>(context_.plan, rows.sites,
                                          make_slab_input(windows_.front(), ranks, rows.sites),
                                          description_);
  return rows;
}

void GroupStream::release_window(uint32_t end_rank) {
  windows_.pop_front();
  for (TileStream& tile : tiles_) tile.release_window(end_rank);
  if (is_finished()) {
    // Not per window, because consecutive windows share records.
    for (const TileStream& tile : tiles_) {
      context_.fetch.stats.useful_bytes += tile.count_useful_bytes();
    }
  }
}

}  // namespace fidelis
