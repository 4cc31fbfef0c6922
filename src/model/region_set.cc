#include "model/region_set.h"

#include <algorithm>

namespace fidelis {
namespace {

void merge_ranges(std::vector<PositionRange>& ranges) {
  std::ranges::sort(ranges);
  size_t merged_count = 0;
  for (const PositionRange range : ranges) {
    if (range.end <= range.start) continue;
    if (merged_count > 0 && range.start <= ranges[merged_count - 1].end) {
      ranges[merged_count - 1].end = std::max(ranges[merged_count - 1].end, range.end);
    } else {
      ranges[merged_count++] = {range.start <= 0 ? -1 : range.start, range.end};
    }
  }
  const bool is_mostly_unused = merged_count < ranges.size() / 2;
  ranges.resize(merged_count);
  if (is_mostly_unused) ranges.shrink_to_fit();
}

/// Returns the smallest length such that at most `max_gap_count` gaps are longer.
int64_t find_max_closed_gap(const RegionSet::RangesByContig& contigs, size_t max_gap_count) {
  std::vector<int64_t> gaps;
  for (const auto& [contig, ranges] : contigs) {
    for (size_t i = 1; i < ranges.size(); ++i) gaps.push_back(ranges[i].start - ranges[i - 1].end);
  }
  if (gaps.size() <= max_gap_count) return 0;
  std::ranges::nth_element(gaps, gaps.begin() + max_gap_count, std::greater<>());
  return gaps[max_gap_count];
}

}  // namespace

std::span<const PositionRange> find_overlapping_ranges(std::span<const PositionRange> ranges,
                                                       PositionRange query) {
  const auto first = std::ranges::upper_bound(ranges, query.start, {}, &PositionRange::end);
  return {first,
          std::ranges::lower_bound(first, ranges.end(), query.end, {}, &PositionRange::start)};
}

RegionSet::RegionSet(RangesByContig ranges) {
  for (auto& [contig, contig_ranges] : ranges) merge_ranges(contig_ranges);
  ranges_ = std::make_shared<const RangesByContig>(std::move(ranges));
}

const RegionSet::RangesByContig& RegionSet::get_contigs() const {
  static const RangesByContig kNoContigs;
  return ranges_ ? *ranges_ : kNoContigs;
}

std::span<const PositionRange> RegionSet::get_ranges(std::string_view contig) const {
  const auto found = get_contigs().find(contig);
  if (found == get_contigs().end()) return {};
  return found->second;
}

std::vector<proto::Interval> RegionSet::make_coarse_intervals(size_t max_gap_count) const {
  const int64_t max_closed_gap = find_max_closed_gap(get_contigs(), max_gap_count);
  std::vector<proto::Interval> intervals;
  for (const auto& [contig, ranges] : get_contigs()) {
    for (size_t i = 0; i < std::max<size_t>(ranges.size(), 1); ++i) {
      // A contig without ranges is still named, so that a misspelled one is refused.
      const PositionRange range = ranges.empty() ? PositionRange{0, 1} : ranges[i];
      if (i == 0 || range.start - ranges[i - 1].end > max_closed_gap) {
        intervals.emplace_back().set_contig(contig);
        intervals.back().set_start(std::max<int64_t>(range.start, 0));
      }
      intervals.back().set_end(std::max<int64_t>(range.end, 1));
    }
  }
  return intervals;
}

}  // namespace fidelis
