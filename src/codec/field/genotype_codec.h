#pragma once

#include "codec/field/field_planes.h"
#include "codec/field/plane_coder.h"

namespace fidelis::codec {

/// Codes the haploid and diploid 8-bit rows of GT. Decoding fills `field.values[0]`.
void code_genotypes(PlaneCoder& coder, const SiteOrder& order, FieldPlanes& field);

/// `genotypes` has been coded; if it is null, every call is missing.
CallPlanes summarize_calls(const Grid& grid, uint32_t row_count, const FieldPlanes* genotypes);

/// Returns `calls` with the alleles numbered as in LAD and LPL, assuming that LAA lists just them.
CallPlanes localize_calls(const Grid& grid, uint32_t row_count, const CallPlanes& calls);

}  // namespace fidelis::codec
