#pragma once

#include "codec/field/field_planes.h"
#include "codec/field/plane_coder.h"

namespace fidelis::codec {

/// Codes the haploid and diploid 8-bit rows of GT, and fills `field.genotypes`. The rows of `order`
/// are the sites.
void code_genotypes(PlaneCoder& coder, const SiteOrder& order, FieldPlanes& field);

}  // namespace fidelis::codec
