#pragma once

#include "codec/field/row_output.h"

/// Writes decoded GT straight from its bits. The rows of a destination are sites.
namespace fidelis::codec {

/// As store_rows(), for a field with has_genotype_bits().
bool store_genotypes(const Grid& grid, const FieldPlanes& field, const RowDestination& destination);

/// Returns the two BCF bytes of each site, for such a field and a grid of one sample.
Plane<uint16_t> build_sample_words(const FieldPlanes& field, uint32_t site_count);

/// Where TileReader::decode_alternate_counts() writes.
struct CountDestination {
  /// As in RowDestination.
  std::span<const uint32_t> rows;
  std::span<const uint32_t> samples;
  int8_t* output;
  size_t row_stride;
};

void store_alternate_counts(const Grid& grid, const FieldPlanes& field,
                            const CountDestination& destination);

}  // namespace fidelis::codec
