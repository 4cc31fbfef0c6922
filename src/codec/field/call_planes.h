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

/// `genotypes` has been coded; if it is null, every call is missing.
CallPlanes summarize_calls(const Grid& grid, uint32_t row_count, const FieldPlanes* genotypes);

/// Returns `calls` with the alleles numbered as in LAD and LPL, assuming that LAA lists just them.
CallPlanes localize_calls(const Grid& grid, uint32_t row_count, const CallPlanes& calls);

}  // namespace fidelis::codec
