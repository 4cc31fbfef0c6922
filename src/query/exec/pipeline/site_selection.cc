#include "query/exec/pipeline/site_selection.h"

#include <algorithm>

namespace fidelis {

void SiteSelection::add_range(SiteRange range) {
  if (range.count == 0) return;
  if (!runs_.empty() && runs_.back().sites.get_end() == range.first) {
    runs_.back().sites.count += range.count;
  } else {
    runs_.push_back({range, site_count_});
  }
  site_count_ += range.count;
}

std::vector<SiteSelection::Run>::const_iterator SiteSelection::find_run(uint32_t rank) const {
  FIDELIS_CHECK(rank < site_count_);
  return std::prev(std::ranges::upper_bound(runs_, rank, {}, &Run::first_rank));
}

uint32_t SiteSelection::get_site_index(uint32_t rank) const {
  const Run& run = *find_run(rank);
  return run.sites.first + (rank - run.first_rank);
}

uint32_t SiteSelection::count_sites_before(uint64_t site_index) const {
  const auto run = std::ranges::partition_point(
      runs_, [&](const Run& candidate) { return candidate.sites.get_end() <= site_index; });
  if (run == runs_.end()) return site_count_;
  return run->first_rank + (std::max<uint64_t>(site_index, run->sites.first) - run->sites.first);
}

uint32_t SiteSelection::find_unit_start(uint32_t rank, uint32_t unit_site_count) const {
  return count_sites_before(get_site_index(rank) / unit_site_count * unit_site_count);
}

uint32_t SiteSelection::find_unit_end(uint32_t rank, uint32_t unit_site_count) const {
  return count_sites_before((uint64_t{get_site_index(rank)} / unit_site_count + 1) *
                            unit_site_count);
}

std::vector<uint32_t> SiteSelection::list_sites(uint32_t first_rank, uint32_t end_rank) const {
  std::vector<uint32_t> site_indexes;
  site_indexes.reserve(end_rank - first_rank);
  auto run = find_run(first_rank);
  for (uint32_t rank = first_rank; rank < end_rank; ++rank) {
    if (rank == run->first_rank + run->sites.count) ++run;
    site_indexes.push_back(run->sites.first + (rank - run->first_rank));
  }
  return site_indexes;
}

std::vector<uint32_t> SiteSelection::list_unit_sites(uint32_t first_rank, uint32_t end_rank,
                                                     uint32_t unit_site_count) const {
  std::vector<uint32_t> site_indexes;
  for (uint32_t rank = first_rank; rank < end_rank; rank = find_unit_end(rank, unit_site_count)) {
    site_indexes.push_back(get_site_index(rank));
  }
  return site_indexes;
}

}  // namespace fidelis
