#include "executor/source_choice.h"

#include <algorithm>
#include <cmath>

namespace fidelis {
namespace {

/// What a separate range costs a disk, in bytes of sequential reading.
constexpr double kRangeCostBytes = 16 << 10;
/// Nominal units of the codec; the real ones are in the indexes, which are read after the choice.
constexpr double kPositionMajorUnitCellCount = 16 << 10;
constexpr double kSampleMajorUnitSiteCount = 4096;

/// Returns the share of the tile's sites that the units around the selected ones hold.
double estimate_site_fraction(const TileReadShape& shape, double unit_site_count) {
  return std::min(1.0, (shape.selected_site_count + shape.site_run_count * unit_site_count) /
                           std::max(shape.tile_site_count, 1U));
}

/// Returns the cost of reading `chunk`'s index and `fraction` of the rest in `range_count` ranges.
double estimate_cost(const proto::Chunk& chunk, double chunk_size_bytes, double fraction,
                     double range_count) {
  const double skipped_bytes =
      std::max(0.0, chunk_size_bytes - chunk.index_size_bytes()) * (1 - fraction);
  // Ranges that lie closer than their cost are read as one.
  return chunk_size_bytes - skipped_bytes +
         std::min(range_count * kRangeCostBytes, kRangeCostBytes + skipped_bytes / 2);
}

}  // namespace

std::vector<RankedSource> rank_tile_sources(const proto::Slot& slot, const TileReadShape& shape,
                                            std::optional<Layout> forced_layout) {
  // Both layouts are costed from one size, so that the selection decides and not the compression.
  const auto chunk_size_bytes = static_cast<double>(slot.primary().size_bytes());
  std::vector<RankedSource> sources;
  if (forced_layout != Layout::kSampleMajor && shape.has_position_major_fields) {
    const double unit_site_count =
        std::min(kSampleMajorUnitSiteCount, kPositionMajorUnitCellCount / shape.tile_sample_count);
    sources.push_back(
        {Source::kSecondary,
         estimate_cost(slot.secondary(), chunk_size_bytes,
                       estimate_site_fraction(shape, unit_site_count), shape.site_run_count)});
  }
  if (forced_layout != Layout::kPositionMajor) {
    const double fraction = estimate_site_fraction(shape, kSampleMajorUnitSiteCount) *
                            (1.0 * shape.selected_sample_count / shape.tile_sample_count);
    const double cost_bytes =
        estimate_cost(slot.primary(), chunk_size_bytes, fraction,
                      1.0 * shape.site_run_count * shape.selected_sample_count);
    sources.push_back({Source::kPrimary, cost_bytes});
    sources.push_back({Source::kParity, kParityCostFactor * cost_bytes});
  }
  // A tie goes to the position-major chunk, whose order is that of the output.
  std::ranges::sort(sources, {}, [](const RankedSource& ranked) {
    return std::pair(ranked.cost_bytes, ranked.source != Source::kSecondary);
  });
  if (forced_layout != Layout::kPositionMajor) {
    sources.push_back({Source::kRecovery, kParityCostFactor * chunk_size_bytes});
  }
  return sources;
}

uint32_t estimate_amplification(std::span<const RankedSource> ranking, Source source) {
  const double cost_bytes = std::ranges::find(ranking, source, &RankedSource::source)->cost_bytes;
  return static_cast<uint32_t>(std::ceil(cost_bytes / std::max(ranking.front().cost_bytes, 1.0)));
}

std::vector<RankedSource> rank_site_sources(const proto::Slot& slot, bool prefers_replica) {
  const auto size_bytes = static_cast<double>(slot.primary().size_bytes());
  std::vector<RankedSource> sources = {{Source::kPrimary, size_bytes},
                                       {Source::kSecondary, size_bytes},
                                       {Source::kParity, kParityCostFactor * size_bytes},
                                       {Source::kRecovery, kParityCostFactor * size_bytes}};
  if (prefers_replica && slot.secondary().node_id() != 0) std::swap(sources[0], sources[1]);
  return sources;
}

}  // namespace fidelis
