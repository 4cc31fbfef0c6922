#pragma once

#include <span>

#include "proto/manifest.pb.h"
#include "proto/site_density.pb.h"

namespace fidelis {

/// Sums the site spans of `manifests`, as if each had its sites evenly spaced. The result has at
/// most 8,192 intervals, and one more per contig. `contigs` gives the output order.
proto::SiteDensity measure_site_density(std::span<const proto::Manifest* const> manifests,
                                        std::span<const proto::Contig> contigs);

/// Returns `density` with coarse bounds. Those that an earlier version stored can be the positions
/// of a withdrawn batch's records.
proto::SiteDensity coarsen_site_density(const proto::SiteDensity& density);

}  // namespace fidelis
