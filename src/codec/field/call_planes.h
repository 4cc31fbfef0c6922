#pragma once

#include "codec/field/field_planes.h"

namespace fidelis::codec {

/// What predictors know of a cell's GT.
enum CallState : uint8_t { kReferenceCall, kAlternateCall, kMissingCall, kHaploidCall };

struct CallPlanes {
  Plane<uint8_t> states;
  /// The lower and the higher allele. Equal in a haploid call, and 0 in a missing one.
  Plane<uint8_t> low_alleles;
  Plane<uint8_t> high_alleles;
};

/// The first field of a chunk, and where the block of the other fields begins among its sites.
struct GenotypeSource {
  const FieldPlanes& field;
  uint32_t first_site;
};

/// Returns a row of calls for each of `sites`. They are all missing unless the source is coded GT.
CallPlanes summarize_calls(const Grid& grid, std::span<const uint32_t> sites,
                           GenotypeSource source);

/// Returns `calls` with the alleles numbered as in LAD and LPL, assuming that LAA lists just them.
CallPlanes localize_calls(const Grid& grid, uint32_t row_count, const CallPlanes& calls);

}  // namespace fidelis::codec
