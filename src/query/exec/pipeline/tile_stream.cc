#include "query/exec/pipeline/tile_stream.h"

#include <algorithm>
#include <cmath>

#include "executor/tuning.h"
#include "model/page_format.h"

namespace fidelis {

TileStream::TileStream(BatchContext& context, SlotSources sources, const TileSamples& samples,
                       std::span<const FieldId> field_ids, const SiteSelection& selection,
                       double result_site_bytes,
                       std::shared_ptr<SparseGenotypeSource> sparse_source)
    : context_(context),
      sources_(std::make_shared<const SlotSources>(std::move(sources))),
      samples_(samples),
      field_ids_(field_ids),
      selection_(selection),
      sparse_source_(std::move(sparse_source)),
      index_read_(sparse_source_ ? nullptr : context.start_index_read(sources_)),
      result_site_bytes_(result_site_bytes) {}

bool TileStream::advance_opening(bool is_blocking_output) {
  if (sparse_source_ && !sparse_source_->is_usable()) {
    if (sparse_source_->is_opening()) return false;
    sparse_source_.reset();
    index_read_ = context_.start_index_read(sources_);
  }
  if (!index_read_) return true;
  if (is_blocking_output) index_read_->mark_blocking_output();
  if (!index_read_->get_data()) return false;
  record_source(*std::exchange(index_read_, {})->get_data());
  return true;
}

void TileStream::record_source(const SlotData& data) {
  source_ = data.source;
  reader_ = data.task_result ? nullptr : data.index.tile;
}

uint64_t TileStream::estimate_long_unit_size() const {
  const uint32_t unit_site_count =
      estimate_unit_site_count(Source::kPrimary, samples_.tile_sample_count);
  const bool has_one_unit =
      selection_.find_unit_end(0, unit_site_count) == selection_.get_site_count();
  const double unit_bytes = std::max<double>(
      measured_unit_bytes_, unit_site_count * result_site_bytes_ / tuning::kResultExpansion);
  return std::min<uint64_t>(sources_->state->slot.primary().size_bytes(),
                            std::llround((has_one_unit ? 1 : 2) * unit_bytes));
}

void TileStream::measure_long_unit() {
  if (!reader_ || reader_->get_layout() != Layout::kSampleMajor) return;
  const auto ranges =
      plan_ranges(*reader_, {0, selection_.find_unit_end(0, get_unit_site_count())});
  if (!ranges) return;
  // Nodes send whole pages, which may be 50 times one sample's GT.
  uint64_t end_page = 0;
  for (const ByteRange range : *ranges) {
    const PageRange pages = get_page_range(range);
    if (pages.get_end_page() <= end_page) continue;
    measured_unit_bytes_ +=
        (pages.get_end_page() - std::max(end_page, pages.first_page)) * kPageBytes;
    end_page = pages.get_end_page();
  }
}

uint64_t TileStream::estimate_fallback_unit_size() const {
  if (!reads_sparse_chunk() && (!reader_ || is_sample_major())) return 0;
  // Without the index, each sample's unit may be in a page of its own.
  return std::min<uint64_t>(sources_->state->slot.primary().size_bytes(),
                            get_sample_count() * kPageBytes);
}

void TileStream::limit_fallback_units() {
  const uint64_t size_bytes = estimate_fallback_unit_size();
  if (size_bytes == 0) return;
  measured_unit_bytes_ = size_bytes;
  limit_long_units();
}

void TileStream::limit_long_units() {
  limits_long_units_ = true;
  if (reserve_next_read() > 0) reader_.reset();
}

double TileStream::reserve_next_read() {
  if (source_ == Source::kSecondary || may_hold_long_units()) return 0;
  if (const uint64_t size_bytes = estimate_long_unit_size();
      size_bytes <= context_.limits.max_stage_size_bytes) {
    long_unit_reservation_ = context_.long_unit_budget.try_reserve_bytes(size_bytes);
  }
  return long_unit_reservation_ ? 0 : result_site_bytes_;
}

void TileStream::choose_frame_size() {
  // On average, a frame has as many selected sites as a position-major unit has sites.
  const uint32_t site_count = selection_.get_site_count();
  const uint64_t span =
      selection_.get_site_index(site_count - 1) - selection_.get_site_index(0) + 1;
  const uint64_t unit_site_count = estimate_unit_site_count(Source::kSecondary, get_sample_count());
  frame_site_count_ = site_count <= unit_site_count
                          ? kMaxFrameSiteCount
                          : std::min<uint64_t>(get_max_frame_site_count(get_sample_count()),
                                               std::bit_floor(unit_site_count * span / site_count));
}

std::shared_ptr<const proto::TileTask> TileStream::make_task(RankRange ranks) const {
  auto task = std::make_shared<proto::TileTask>();
  set_task_sites(selection_.list_sites(ranks.first, ranks.end), *task);
  set_task_samples(samples_.sample_indexes, samples_.tile_sample_count, *task);
  task->mutable_field_ids()->Assign(field_ids_.begin(), field_ids_.end());
  task->mutable_cells()->set_frame_site_count(frame_site_count_);
  task->mutable_cells()->set_has_only_genotypes(reads_only_genotypes_);
  return task;
}

Result<std::vector<ByteRange>> TileStream::plan_ranges(const TileReader& reader,
                                                       RankRange ranks) const {
  return reader.plan_ranges(
      {selection_.list_unit_sites(ranks.first, ranks.end, reader.get_unit_site_count()),
       samples_.sample_indexes, field_ids_});
}

uint64_t TileStream::measure_selection() const {
  if (reads_sparse_chunk()) {
    // The tiles replace a failed read. They may exceed the prefetch, but not its memory.
    constexpr double kMaxFallbackFactor = 8;
    const uint64_t prefetch_bytes = context_.limits.get_prefetch_size(
        context_.fetch.resources.read_sizer.get_min_tile_read_bytes());
    const double fallback_factor =
        std::clamp(1.0 * context_.limits.max_prefetch_size_bytes / (prefetch_bytes + 1), 1.0,
                   kMaxFallbackFactor);
    return std::max<uint64_t>(
        sparse_source_->measure_tile_selection(),
        std::llround(result_site_bytes_ * selection_.get_site_count() / fallback_factor));
  }
  if (!reader_) return std::llround(result_site_bytes_ * selection_.get_site_count());
  // An error shows again when the ranges are read, where another source can take over.
  const auto ranges = plan_ranges(*reader_, {0, selection_.get_site_count()});
  return ranges ? sum_range_sizes(*ranges) : 0;
}

void TileStream::request_window(RankRange ranks, double output_fraction) {
  if (ranks.end <= requested_end_rank_) return;
  if (reads_sparse_chunk()) {
    requested_end_rank_ = ranks.end =
        selection_.find_unit_end(ranks.end - 1, kGenotypePageSiteCount);
    return reads_.push_back({.ranks = ranks, .sparse_read = sparse_source_->start_read(ranks)});
  }
  uint32_t node_unit_site_count =
      reader_ ? 0 : estimate_unit_site_count(source_, samples_.tile_sample_count);
  if (source_ != Source::kSecondary && !may_hold_long_units())
    node_unit_site_count = part_site_count_;
  ranks.end = selection_.find_unit_end(ranks.end - 1,
                                       std::max(get_unit_site_count(), node_unit_site_count));
  reads_.push_back({start_slot_read(ranks, output_fraction), ranks});
  requested_end_rank_ = ranks.end;
}

std::shared_ptr<SlotRead> TileStream::start_slot_read(RankRange ranks, double output_fraction) {
  const uint32_t site_count = ranks.end - ranks.first;
  ReadPlan plan{[this, ranks](const OpenedIndex& index) { return plan_ranges(*index.tile, ranks); },
                output_fraction};
  plan.trim = {ranks.first == 0, ranks.end == selection_.get_site_count()};
  if (site_count <= kMaxTaskSiteCount) {
    plan.make_task = [this, ranks] { return make_task(ranks); };
    plan.estimated_result_bytes = std::llround(result_site_bytes_ * site_count);
    plan.requires_task_on_primary = !may_hold_long_units();
  }
  latest_read_ = SlotRead::start_read(context_.fetch, sources_, std::move(plan));
  return latest_read_;
}

void TileStream::split_failed_sparse_read(uint32_t end_rank) {
  TileRead& read = reads_.front();
  if (read.ranks.end <= end_rank) return;
  reads_.insert(std::next(reads_.begin()),
                {.ranks = {end_rank, read.ranks.end}, .sparse_read = read.sparse_read});
  read.ranks.end = end_rank;
}

bool TileStream::check_sparse_arrival(TileRead& read) {
  const SparseGenotypeRead& pages = *read.sparse_read;
  if (pages.read) return false;
  if (pages.tiles.empty()) {
    read.sparse_read.reset();
    read.slot_read = start_slot_read(read.ranks, /*output_fraction=*/0);
    read.slot_read->mark_blocking_output();
    return false;
  }
  const uint32_t site_count = read.ranks.end - read.ranks.first;
  result_useful_bytes_ += pages.size_bytes * site_count / pages.site_count * get_sample_count() /
                          samples_.tile_sample_count / pages.tiles.size();
  result_site_count_ += site_count;
  read.has_arrived = true;
  return true;
}

bool TileStream::check_arrival() {
  TileRead& read = reads_.front();
  if (read.has_arrived) return true;
  if (read.sparse_read) return check_sparse_arrival(read);
  const std::shared_ptr<const SlotData>& data = read.slot_read->get_data();
  if (!data) {
    read.slot_read->mark_blocking_output();
    return false;
  }
  record_source(*data);
  if (const std::optional<TaskResult>& result = data->task_result) {
    auto cells = CellsResult::open_result(selection_.list_sites(read.ranks.first, read.ranks.end),
                                          frame_site_count_, result->bytes);
    if (!cells) {
      context_.fetch.fail_scan(cells.get_error().add_context(*sources_->description));
      return false;
    }
    read.cells = std::make_shared<const CellsResult>(cells.take_value());
    result_useful_bytes_ += result->useful_bytes;
    result_site_count_ += read.ranks.end - read.ranks.first;
  }
  read.has_arrived = true;
  return true;
}

uint64_t TileStream::count_useful_bytes() const {
  const uint32_t site_count = selection_.get_site_count();
  if (!reader_) return result_useful_bytes_ * site_count / result_site_count_;
  const std::vector<uint32_t> unit_sites =
      selection_.list_unit_sites(0, site_count, reader_->get_unit_site_count());
  return fidelis::count_useful_bytes(*reader_, {unit_sites, samples_.sample_indexes, field_ids_},
                                     site_count, get_unit_site_count());
}

SlabTile TileStream::make_slab(RankRange ranks) {
  const TileRead& read = reads_.front();
  const BatchPlan& plan = context_.plan;
  SlabTile tile{{nullptr, &samples_, field_ids_, plan.batch->has_alternate_counts, read.cells,
                 plan.mask_fields ? &*plan.mask_fields : nullptr}};
  if (const auto& pages = read.sparse_read) {
    tile.input.genotypes = {pages, &pages->tiles[sparse_source_->get_tile_index(samples_)]};
    return tile;
  }
  tile.input.data = read.slot_read->get_data();
  if (ranks.end > stage_end_rank_) {
    stage_.reset();
    // A stage holds whole slabs of this length, so that none has to be decoded again.
    const uint32_t slab_site_count = ranks.end - ranks.first;
    const uint32_t end_rank = std::min<uint64_t>(
        {selection_.find_unit_end(ranks.end - 1, get_unit_site_count()), read.ranks.end,
         uint64_t{ranks.first} + max_stage_site_count_ / slab_site_count * slab_site_count});
    if (end_rank <= ranks.end) return tile;
    stage_ = std::make_shared<StagedTile>(tile.input, selection_.list_sites(ranks.first, end_rank));
    stage_end_rank_ = end_rank;
  }
  tile.stage = stage_;
  return tile;
}

void TileStream::release_window(uint32_t end_rank) {
  if (reads_.front().ranks.end <= end_rank) reads_.pop_front();
}

}  // namespace fidelis
