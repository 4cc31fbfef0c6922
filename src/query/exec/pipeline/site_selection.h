#pragma once

#include <span>
#include <vector>

#include "model/site_range.h"

namespace fidelis {

/// The selected sites of one site group, by their index in it. A site's rank is the number of
/// selected sites before it.
class SiteSelection {
 public:
  /// `range` follows those added before.
  void add_range(SiteRange range);

  uint32_t get_site_count() const { return site_count_; }
  uint32_t get_site_index(uint32_t rank) const;

  /// These return the ranks that bound the selected sites in the unit of the site at `rank`, when
  /// the site group is cut every `unit_site_count` sites.
  uint32_t find_unit_start(uint32_t rank, uint32_t unit_site_count) const;
  uint32_t find_unit_end(uint32_t rank, uint32_t unit_site_count) const;

  /// Returns the site indexes of ranks [first_rank, end_rank).
  std::vector<uint32_t> list_sites(uint32_t first_rank, uint32_t end_rank) const;
  /// As list_sites(), with only the first site of each unit. A tile is read in whole units, so
  /// this plans the same ranges without a pass over millions of sites.
  std::vector<uint32_t> list_unit_sites(uint32_t first_rank, uint32_t end_rank,
                                        uint32_t unit_site_count) const;

 private:
  struct Run {
    SiteRange sites;
    uint32_t first_rank;
  };

  std::vector<Run>::const_iterator find_run(uint32_t rank) const;
  uint32_t count_sites_before(uint64_t site_index) const;

  std::vector<Run> runs_;
  uint32_t site_count_ = 0;
};

}  // namespace fidelis
