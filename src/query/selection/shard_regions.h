#pragma once

#include "model/region_set.h"
#include "model/shard.h"
#include "proto/site_density.pb.h"

namespace fidelis {

/// Divides `regions` into `shard.count` consecutive parts with about as many sites, returns part
/// `shard.number`, and sets the start of `shard`. The result names every contig of `regions`.
///
/// A row that overlaps `regions` overlaps the part in which it starts, even if it starts between
/// two regions: every boundary directly follows a position of a region.
RegionSet cut_shard_regions(const proto::SiteDensity& density, const RegionSet& regions,
                            Shard& shard);

/// Returns all positions, also outside `regions`, whose rows cut_shard_regions() gives to another
/// shard. It omits the contigs without sites.
RegionSet list_other_shard_ranges(const proto::SiteDensity& density, const RegionSet& regions,
                                  const Shard& shard);

}  // namespace fidelis
