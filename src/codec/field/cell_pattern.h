#pragma once

#include "codec/field/field_planes.h"
#include "codec/field/plane_coder.h"

/// A cell's pattern describes its trailing sentinels, which then need no value. It is 0 for none,
/// kDotPattern for ".", and otherwise twice their number, plus 1 if they are missing values rather
/// than ends of vector. A sentinel anywhere else is coded as a value.
namespace fidelis::codec {

constexpr int16_t kDotPattern = 1;
constexpr unsigned kPatternStream = 0;

/// Returns value `index` of a cell that has fewer values.
inline int16_t get_fill_value(int16_t pattern, bool is_first_value) {
  const bool is_missing = ((pattern & 1) != 0) & (is_first_value | (pattern != kDotPattern));
  return is_missing ? kMissingValue : kEndOfVector;
}

/// Codes `field.patterns` and derives `field.lengths`. `source` may be null.
void code_cell_patterns(PlaneCoder& coder, const CallPlanes& calls, const FieldPlanes* source,
                        FieldPlanes& field);

}  // namespace fidelis::codec
