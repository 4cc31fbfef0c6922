#pragma once

#include <span>
#include <vector>

#include "codec/site_block.h"
#include "model/region_set.h"

namespace fidelis {

/// Consecutive site indexes.
struct SiteRange {
  uint32_t first = 0;
  uint32_t count = 0;

  uint32_t get_end() const { return first + count; }
  bool operator==(const SiteRange&) const = default;
};

/// Returns the sites of `sites` that overlap one of the sorted, disjoint `regions`.
std::vector<SiteRange> find_overlapping_sites(const SiteBlock& sites,
                                              std::span<const PositionRange> regions);

uint32_t count_range_sites(std::span<const SiteRange> ranges);
std::vector<uint32_t> list_range_sites(std::span<const SiteRange> ranges);

SiteBlock copy_site_ranges(const SiteBlock& sites, std::span<const SiteRange> ranges);

}  // namespace fidelis
