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
  SiteBlock copy;
  for (const auto [first, count] : ranges) copy.append_sites(sites, first, count);
  return copy;
}

}  // namespace fidelis
