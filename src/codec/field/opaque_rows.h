#pragma once

#include "codec/field/field_planes.h"
#include "codec/field/plane_coder.h"

namespace fidelis::codec {

/// Codes the rows of `field` that are not numeric: strings, wide integers, arbitrary floats and
/// unusual genotypes. A cell is a dictionary entry, a repeat of the same sample's
/// cell in the preceding opaque row, or a literal. Decoding sets those rows of `field.cells`.
void code_opaque_rows(PlaneCoder& coder, uint32_t row_count, FieldPlanes& field);

}  // namespace fidelis::codec
