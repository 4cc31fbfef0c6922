#pragma once

#include <span>

#include "proto/manifest.pb.h"
#include "proto/site_density.pb.h"

namespace fidelis {

/// Sums the site spans of `manifests`, as if each had its sites evenly spaced. The result has at
/// most 8,192 intervals, and one more per contig. `contigs` gives the output order.
proto::SiteDensity measure_site_density(std::span<const proto::Manifest* const> manifests,
                                        std::span<const proto::Contig> contigs);

}  // namespace fidelis
