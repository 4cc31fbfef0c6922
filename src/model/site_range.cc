#include "model/site_range.h"

namespace fidelis {

std::vector<SiteRange> find_overlapping_sites(const SiteBlock& sites,
                                              std::span<const PositionRange> regions) {
  std::vector<SiteRange> ranges;
  auto region = regions.begin();
  for (uint32_t site = 0; site < sites.get_site_count(); ++site) {
    while (region != regions.end() && region->end <= sites.positions[site]) ++region;
    if (region == regions.end()) break;
    if (region->start >= sites.get_end(site)) continue;
    if (ranges.empty() || ranges.back().get_end() != site) ranges.push_back({site, 0});
    ++ranges.back().count;
  }
  return ranges;
}

uint32_t count_range_sites(std::span<const SiteRange> ranges) {
  uint32_t site_count = 0;
  for (const SiteRange range : ranges) site_count += range.count;
  return site_count;
}

std::vector<uint32_t> list_range_sites(std::span<const SiteRange> ranges) {
  // Most ranges of a sparse selection are shorter, so a loop of this length is well predicted.
  constexpr uint32_t kStep = 4;
  const uint32_t site_count = count_range_sites(ranges);
  std::vector<uint32_t> site_indexes(site_count + kStep);
  uint32_t* next = site_indexes.data();
  for (const auto [first, count] : ranges) {
    for (uint32_t offset = 0; offset < count; offset += kStep) {
      for (uint32_t lane = 0; lane < kStep; ++lane) next[offset + lane] = first + offset + lane;
    }
    next += count;
  }
  site_indexes.resize(site_count);
  return site_indexes;
}

SiteBlock copy_site_ranges(const SiteBlock& sites, std::span<const SiteRange> ranges) {
  if (ranges.size() == 1) {
    SiteBlock copy;
    copy.append_sites(sites, ranges[0].first, ranges[0].count);
    return copy;
  }
  return sites.gather_sites(list_range_sites(ranges));
}

}  // namespace fidelis
