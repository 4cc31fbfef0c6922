#pragma once

#include "codec/field/value_coder.h"

namespace fidelis::codec {

/// Returns the values that stand for a value plane of a loaded field.
using ValueDeriver = int16_t* (*)(const Grid& grid, FieldPlanes& field);

/// Codes `values`, which stand for value `index` of the field, along the genome: a value is
/// predicted as its site's center plus the same sample's deviation at the preceding sites. Each
/// site chooses its center, how to weigh those deviations, and its context. Unless `values`
/// are the value plane itself, `derive_values` gives them for other rows of the block.
void code_along_genome(const FieldContext& context, size_t index, unsigned stream, int16_t* values,
                       ValueDeriver derive_values = nullptr);

/// How far the values of one row are from their predictions.
struct RowResiduals {
  uint32_t value_count = 0;
  uint32_t nonzero_count = 0;
  uint32_t magnitude_sum = 0;
};

/// Returns a context for rows with such residuals: 0 to 3 for mostly zeros, then 4 to 15 by mean
/// magnitude. Keeps `previous_context` when it is nearly right, because a change costs bits.
int32_t classify_residuals(const RowResiduals& residuals, int32_t previous_context);

}  // namespace fidelis::codec
