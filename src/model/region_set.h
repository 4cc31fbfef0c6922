#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "fidelis/data_types.h"  // IWYU pragma: export
#include "proto/stripe.pb.h"

namespace fidelis {

/// Returns the elements of the sorted, disjoint `ranges` that overlap `query`.
std::span<const PositionRange> find_overlapping_ranges(std::span<const PositionRange> ranges,
                                                       PositionRange query);

/// Genomic regions, sorted and merged per contig. Immutable, so copies share the ranges.
class RegionSet {
 public:
  using RangesByContig = std::map<std::string, std::vector<PositionRange>, std::less<>>;

  /// Selects nothing.
  RegionSet() = default;
  /// The ranges may be unsorted, overlapping or empty. One that starts at 0 is extended to -1, so
  /// that it includes records with POS 0.
  explicit RegionSet(RangesByContig ranges);
  RegionSet(const std::string& contig, PositionRange range)
      : RegionSet(RangesByContig{{contig, {range}}}) {}

  /// Sorted, disjoint and non-adjacent.
  std::span<const PositionRange> get_ranges(std::string_view contig) const;

  /// Keeps the contigs whose ranges are all empty.
  const RangesByContig& get_contigs() const;

  /// Returns a cover of the regions that names every contig. It closes the smallest gaps until at
  /// most `max_gap_count` remain.
  std::vector<proto::Interval> make_coarse_intervals(size_t max_gap_count) const;

 private:
  /// Null for no contig.
  std::shared_ptr<const RangesByContig> ranges_;
};

}  // namespace fidelis
