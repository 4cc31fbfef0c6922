#include "executor/source_choice.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "executor/tuning.h"
#include "model/position_major_version.h"

namespace fidelis {
namespace {

/// Returns the share of the tile's sites that the units around the selected ones hold.
double estimate_site_fraction(const TileReadShape& shape, double unit_site_count) {
  return std::min(1.0, (shape.selected_site_count + shape.site_run_count * unit_site_count) /
                           std::max(shape.tile_site_count, 1U));
}

/// Returns the cost of reading `chunk`'s index and `fraction` of the rest in `range_count` ranges.
double estimate_cost(const proto::Chunk& chunk, double chunk_size_bytes, double fraction,
                     double range_count, double range_cost_bytes) {
  const double skipped_bytes =
      std::max(0.0, chunk_size_bytes - chunk.index_size_bytes()) * (1 - fraction);
  // Ranges that lie closer than their cost are read as one.
  return chunk_size_bytes - skipped_bytes +
         std::min(range_count * range_cost_bytes, range_cost_bytes + skipped_bytes / 2);
}

/// Returns the pages of `fraction` of the selected fields of `chunk`, in `range_count` ranges.
double estimate_page_bytes(const proto::Slot& slot, const proto::Chunk& chunk,
                           const TileReadShape& shape, double fraction, double range_count) {
  const double field_bytes = slot.primary().size_bytes() * shape.field_fraction;
  return (chunk.index_size_bytes() * tuning::kIndexShare) +
         std::min(field_bytes,
                  (field_bytes * fraction) + (range_count * tuning::kRangeRoundingBytes));
}

/// Whether the Cells operator costs less than sending `page_bytes`. Both read the same from the
/// disk, and decode the same.
bool prefers_cells(const proto::Slot& slot, const TileReadShape& shape, double page_bytes) {
  const double site_cost_bytes =
      (estimate_result_site_bytes(slot, shape) * (1 + tuning::kResultByteCost)) +
      tuning::kResultRowCostBytes;
  return shape.selected_site_count * site_cost_bytes < page_bytes;
}

}  // namespace

uint32_t estimate_unit_site_count(Source source, uint32_t tile_sample_count) {
  if (source != Source::kSecondary) return tuning::kSampleMajorUnitSiteCount;
  return std::bit_floor(std::clamp(tuning::kPositionMajorUnitCellCount / tile_sample_count,
                                   tuning::kMinUnitSiteCount, tuning::kSampleMajorUnitSiteCount));
}

double estimate_result_site_bytes(const proto::Slot& slot, const TileReadShape& shape) {
  return tuning::kResultExpansion * slot.primary().size_bytes() * shape.field_fraction *
         shape.selected_sample_count / shape.tile_sample_count /
         std::max(shape.tile_site_count, 1U);
}

std::vector<RankedSource> rank_tile_sources(const proto::Slot& slot, const TileReadShape& shape,
                                            std::optional<Layout> forced_layout) {
  // Both layouts are costed from one size, so that the selection decides and not the compression.
  const auto chunk_size_bytes = static_cast<double>(slot.primary().size_bytes());
  const double parity_source_count = count_parity_sources(shape.data_slot_count);
  std::vector<RankedSource> sources;
  const auto add_layout = [&](Source source, double sample_fraction, double range_count,
                              double extent_count) {
    const proto::Chunk& chunk = source == Source::kSecondary ? slot.secondary() : slot.primary();
    const double unit_site_count = estimate_unit_site_count(source, shape.tile_sample_count);
    const double site_fraction = estimate_site_fraction(shape, unit_site_count);
    const double fraction = site_fraction * sample_fraction;
    const double decode_count =
        std::min(unit_site_count, 1.0 * shape.selected_site_count) / shape.max_decoded_site_count;
    const double page_bytes =
        estimate_page_bytes(slot, chunk, shape, fraction, range_count * extent_count);
    const bool reads_one_extent = source == Source::kPrimary && shape.selected_sample_count == 1;
    sources.push_back({source,
                       estimate_cost(chunk, chunk_size_bytes, fraction, range_count,
                                     std::max(tuning::kRangeCostBytes, shape.seek_bytes)),
                       prefers_cells(slot, shape, page_bytes),
                       chunk_size_bytes * fraction * std::max(0.0, decode_count - 1), page_bytes,
                       range_count * extent_count,
                       chunk_size_bytes * (reads_one_extent ? sample_fraction : 1)});
  };
  if (forced_layout != Layout::kSampleMajor && shape.has_position_major_fields) {
    // In format 2, the fields other than GT share one extent.
    const uint32_t extent_count = get_position_major_format(slot) == 1
                                      ? shape.selected_field_count
                                      : std::min(2U, shape.selected_field_count);
    add_layout(Source::kSecondary, 1, shape.site_run_count, extent_count);
  }
  const bool uses_primary =
      forced_layout != Layout::kPositionMajor || !shape.has_position_major_fields;
  if (uses_primary) {
    add_layout(Source::kPrimary, 1.0 * shape.selected_sample_count / shape.tile_sample_count,
               1.0 * shape.site_run_count * shape.selected_sample_count, 1);
    RankedSource parity = sources.back();
    parity.source = Source::kParity;
    parity.cost_bytes *= parity_source_count;
    parity.chunk_count = parity_source_count;
    sources.push_back(parity);
  }
  // A tie goes to the position-major chunk, whose order is that of the output.
  std::ranges::sort(sources, {}, [](const RankedSource& ranked) {
    // A node decodes a unit that exceeds the client's memory only once, but returns all of it.
    const double excess_bytes = ranked.runs_on_node
                                    ? std::min(ranked.repeated_decode_bytes, 2 * ranked.cost_bytes)
                                    : ranked.repeated_decode_bytes;
    return std::pair(ranked.cost_bytes + excess_bytes, ranked.source != Source::kSecondary);
  });
  if (uses_primary) {
    sources.push_back({.source = Source::kRecovery,
                       .cost_bytes = parity_source_count * chunk_size_bytes,
                       .page_bytes = chunk_size_bytes,
                       .chunk_count = parity_source_count});
  }
  return sources;
}

uint32_t estimate_amplification(std::span<const RankedSource> ranking, Source source) {
  const double cost_bytes = std::ranges::find(ranking, source, &RankedSource::source)->cost_bytes;
  return static_cast<uint32_t>(std::ceil(cost_bytes / std::max(ranking.front().cost_bytes, 1.0)));
}

std::vector<RankedSource> rank_site_sources(const proto::Slot& slot, bool prefers_replica,
                                            uint32_t data_slot_count) {
  const auto size_bytes = static_cast<double>(slot.primary().size_bytes());
  std::vector<RankedSource> sources = {
      {Source::kPrimary}, {Source::kSecondary}, {Source::kParity}, {Source::kRecovery}};
  for (RankedSource& ranked : sources) {
    if (!is_direct(ranked.source)) ranked.chunk_count = count_parity_sources(data_slot_count);
    ranked.cost_bytes = ranked.chunk_count * size_bytes;
    ranked.page_bytes = tuning::kSiteReadBytes;
  }
  if (prefers_replica && slot.secondary().node_id() != 0) std::swap(sources[0], sources[1]);
  return sources;
}

}  // namespace fidelis
