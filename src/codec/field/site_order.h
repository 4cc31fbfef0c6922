#pragma once

#include <span>

#include "codec/simd/plane.h"

namespace fidelis::codec {

/// Maps the sites of a block to the rows of its planes: by descending allele count, then by
/// position. A value that only multi-allelic sites have then needs only the first rows.
struct SiteOrder {
  explicit SiteOrder(std::span<const uint16_t> site_allele_counts);

  uint32_t row_count;
  uint32_t multiallelic_row_count = 0;
  Plane<uint32_t> site_of_row;
  Plane<uint32_t> row_of_site;
  /// Indexed by row.
  Plane<int32_t> allele_counts;
};

}  // namespace fidelis::codec
