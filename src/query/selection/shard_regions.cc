#include "query/selection/shard_regions.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <span>
#include <vector>

namespace fidelis {
namespace {

/// The intersection of a region with an interval that has sites.
struct WeightedRange {
  /// Into SiteDensity.contigs.
  int contig_index = 0;
  PositionRange range;
  /// The site counts of all earlier ranges, without and with this one.
  double start_weight = 0;
  double end_weight = 0;
};

struct Boundary {
  int contig_index = 0;
  int64_t position = 0;
};

std::vector<WeightedRange> weigh_regions(const proto::SiteDensity& density,
                                         const RegionSet& regions) {
  std::vector<WeightedRange> result;
  double weight = 0;
  for (int contig_index = 0; contig_index < density.contigs_size(); ++contig_index) {
    const proto::ContigDensity& contig = density.contigs(contig_index);
    const std::span<const PositionRange> ranges = regions.get_ranges(contig.contig());
    for (int index = 0; index < std::min(contig.site_counts_size(), contig.bounds_size() - 1);
         ++index) {
      if (contig.site_counts(index) == 0) continue;
      const PositionRange interval{contig.bounds(index), contig.bounds(index + 1)};
      for (PositionRange range : find_overlapping_ranges(ranges, interval)) {
        range = {std::max(range.start, interval.start), std::min(range.end, interval.end)};
        const double site_count = contig.site_counts(index) *
                                  static_cast<double>(range.end - range.start) /
                                  static_cast<double>(interval.end - interval.start);
        result.push_back({contig_index, range, weight, weight + site_count});
        weight += site_count;
      }
    }
  }
  return result;
}

/// Returns the boundary after `preceding_count` of `shard_count` shards.
Boundary find_boundary(std::span<const WeightedRange> ranges, uint32_t preceding_count,
                       uint32_t shard_count) {
  if (preceding_count == 0) return {-1};
  if (preceding_count == shard_count || ranges.empty()) return {std::numeric_limits<int>::max()};
  const double weight = ranges.back().end_weight * preceding_count / shard_count;
  const auto& [contig_index, range, start_weight, end_weight] =
      *std::ranges::lower_bound(ranges, weight, {}, &WeightedRange::end_weight);
  const double share = (weight - start_weight) / (end_weight - start_weight);
  const int64_t length = std::llround(share * static_cast<double>(range.end - range.start));
  return {contig_index, std::clamp(range.start + length, range.start + 1, range.end)};
}

}  // namespace

RegionSet cut_shard_regions(const proto::SiteDensity& density, const RegionSet& regions,
                            Shard& shard) {
  const std::vector<WeightedRange> ranges = weigh_regions(density, regions);
  const Boundary start = find_boundary(ranges, shard.number - 1, shard.count);
  const Boundary end = find_boundary(ranges, shard.number, shard.count);
  RegionSet::RangesByContig result;
  for (const auto& entry : regions.get_contigs()) result.try_emplace(entry.first);
  for (int index = std::max(start.contig_index, 0);
       index <= end.contig_index && index < density.contigs_size(); ++index) {
    const std::string& contig = density.contigs(index).contig();
    if (index == start.contig_index) {
      shard.start_contig = contig;
      shard.start_position = start.position;
    }
    for (PositionRange range : regions.get_ranges(contig)) {
      if (index == start.contig_index) range.start = std::max(range.start, start.position);
      if (index == end.contig_index) range.end = std::min(range.end, end.position);
      result[contig].push_back(range);
    }
  }
  return RegionSet(std::move(result));
}

RegionSet list_other_shard_ranges(const proto::SiteDensity& density, const RegionSet& regions,
                                  const Shard& shard) {
  const std::vector<WeightedRange> ranges = weigh_regions(density, regions);
  const Boundary start = find_boundary(ranges, shard.number - 1, shard.count);
  const Boundary end = find_boundary(ranges, shard.number, shard.count);
  RegionSet::RangesByContig result;
  for (int index = 0; index < density.contigs_size(); ++index) {
    std::vector<PositionRange>& other_ranges = result[density.contigs(index).contig()];
    if (index < start.contig_index || index > end.contig_index) other_ranges.emplace_back();
    if (index == start.contig_index) other_ranges.push_back({.end = start.position});
    if (index == end.contig_index) other_ranges.push_back({.start = end.position});
  }
  return RegionSet(std::move(result));
}

}  // namespace fidelis
