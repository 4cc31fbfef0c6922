#pragma once

#include "codec/field/field_planes.h"

namespace fidelis::codec {

/// Fills `field.genotypes`, whose allele rows are allocated, from the numeric rows of
/// `field.cells`. Returns the bits of its alleles that are arbitrary.
BitMatrix split_genotypes(const Grid& grid, uint32_t site_count, FieldPlanes& field);

}  // namespace fidelis::codec
