#pragma once

#include <span>

#include "codec/field/field_role.h"
#include "codec/simd/plane.h"

namespace fidelis::codec {

/// Maps the sites of a block to the rows of a field.
struct SiteOrder {
  /// GT keeps the order of the sites. The other roles order them by descending allele count, then
  /// by position, so a value that only multi-allelic sites have needs only the first rows.
  static SiteOrder order_sites(std::span<const int32_t> site_allele_counts, FieldRole role);

  uint32_t row_count;
  Plane<uint32_t> site_of_row;
  Plane<uint32_t> row_of_site;
  /// Indexed by row.
  Plane<int32_t> allele_counts;
};

}  // namespace fidelis::codec
