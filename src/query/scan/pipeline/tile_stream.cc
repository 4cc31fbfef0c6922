#include "query/scan/pipeline/tile_stream.h"

#include <algorithm>
#include <cmath>

namespace fidelis {

TileStream::TileStream(BatchContext& context, SlotSources sources, const TileSamples& samples,
                       std::span<const FieldId> field_ids, const SiteSelection& selection)
    : context_(context),
      sources_(std::make_shared<const SlotSources>(std::move(sources))),
      samples_(samples),
      field_ids_(field_ids),
      selection_(selection),
      index_read_(context.start_index_read(sources_)) {}

bool TileStream::is_open(bool is_urgent) {
  if (reader_) return true;
  if (is_urgent) index_read_->mark_urgent();
  if (!index_read_->get_data()) return false;
  reader_ = std::exchange(index_read_, {})->get_data()->index.tile;
  return true;
}

Result<std::vector<ByteRange>> TileStream::plan_ranges(const TileReader& reader,
                                                       RankRange ranks) const {
  return reader.plan_ranges(
      {selection_.list_unit_sites(ranks.first, ranks.end, reader.get_unit_site_count()),
       samples_.sample_indexes, field_ids_});
}

uint64_t TileStream::measure_selection() const {
  // An error shows again when the ranges are read, where another source can take over.
  const auto ranges = plan_ranges(*reader_, {0, selection_.get_site_count()});
  return ranges ? sum_range_sizes(*ranges) : 0;
}

std::shared_ptr<TileRead> TileStream::request_sites(RankRange ranks, double output_fraction) {
  if (ranks.end <= get_requested_end()) return latest_read_;
  ranks.end = selection_.find_unit_end(ranks.end - 1, get_unit_site_count());
  latest_read_ = std::make_shared<TileRead>(TileRead{
      SlotRead::start_read(
          context_.fetch, sources_,
          {[this, ranks](const OpenedIndex& index) { return plan_ranges(*index.tile, ranks); },
           output_fraction}),
      ranks});
  return latest_read_;
}

bool TileStream::check_arrival(const TileRead& read) {
  const std::shared_ptr<const SlotData>& data = read.slot_read->get_data();
  if (!data) {
    read.slot_read->mark_urgent();
    return false;
  }
  reader_ = data->index.tile;
  return true;
}

uint64_t TileStream::count_useful_bytes() const {
  const uint32_t site_count = selection_.get_site_count();
  const uint32_t unit_site_count = get_unit_site_count();
  uint64_t read_site_count = 0;
  for (const uint32_t site : selection_.list_unit_sites(0, site_count, unit_site_count)) {
    const uint32_t unit_start = site / unit_site_count * unit_site_count;
    read_site_count += std::min(unit_site_count, reader_->get_site_count() - unit_start);
  }
  double fraction = 1.0 * site_count / read_site_count;
  if (reader_->get_layout() == Layout::kPositionMajor) {
    fraction *= 1.0 * get_sample_count() / samples_.tile_sample_count;
  }
  return std::llround(measure_selection() * fraction);
}

SegmentTile TileStream::make_segment_tile(const TileRead& read, RankRange ranks,
                                          uint32_t max_stage_site_count) {
  SegmentTile tile{{read.slot_read->get_data(), &samples_, field_ids_,
                    context_.plan.batch->has_alternate_counts}};
  if (ranks.end > stage_end_rank_) {
    stage_.reset();
    // A stage holds whole segments of this length, so that none has to be decoded again.
    const uint32_t segment_site_count = ranks.end - ranks.first;
    const uint32_t end_rank = std::min<uint64_t>(
        {selection_.find_unit_end(ranks.end - 1, get_unit_site_count()), read.ranks.end,
         uint64_t{ranks.first} + max_stage_site_count / segment_site_count * segment_site_count});
    if (end_rank <= ranks.end) return tile;
    stage_ = std::make_shared<StagedTile>(tile.input, selection_.list_sites(ranks.first, end_rank));
    stage_end_rank_ = end_rank;
  }
  tile.stage = stage_;
  return tile;
}

}  // namespace fidelis
