#pragma once

#include "codec/field/field_planes.h"
#include "codec/packed_genotypes.h"

namespace fidelis::codec {

/// Writes all samples of `rows` of a decoded GT to the sites of `destination` from
/// `first_site_index` on, straight from its bits. `allele_counts` has one element per row.
void store_packed_genotypes(const Grid& grid, const FieldPlanes& field,
                            const int32_t* allele_counts, std::span<const uint32_t> rows,
                            uint32_t first_site_index, const PackedDestination& destination);

}  // namespace fidelis::codec
