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

SiteBlock copy_site_ranges(const SiteBlock& sites, std::span<const SiteRange> ranges) {
  if (ranges.size() == 1) {
    SiteBlock copy;
    copy.append_sites(sites, ranges[0].first, ranges[0].count);
    return copy;
  }
  std::vector<uint32_t> site_indexes;
  for (const SiteRange range : ranges) {
    for (uint32_t index = range.first; index < range.get_end(); ++index)
      site_indexes.push_back(index);
  }
  return sites.gather_sites(site_indexes);
}

}  // namespace fidelis
