#pragma once

#include "codec/field/call_planes.h"
#include "codec/field/plane_coder.h"

/// A cell's trailing sentinels need no values. Its end is twice the number of values before them,
/// plus 1 if they are missing values rather than ends of vector. The end of "." is 0. A sentinel
/// anywhere else is coded as a value.
namespace fidelis::codec {

constexpr unsigned kEndStream = 0;

/// Value `index` of the cells of a field.
class ValueSlot {
 public:
  ValueSlot(const FieldPlanes& field, size_t index)
      : ends_(field.ends.data()), limit_(index * 2 + 1), missing_bit_(index == 0) {}

  bool is_present(size_t lane) const { return ends_[lane] > limit_; }
  /// The value of a cell for which is_present() is false.
  int16_t get_sentinel(size_t lane) const {
    return static_cast<int16_t>(kEndOfVector ^ ((ends_[lane] | missing_bit_) & 1));
  }

 private:
  const uint8_t* ends_;
  uint8_t limit_;
  uint8_t missing_bit_;
};

/// Codes `field.ends`. Encoding first fills them and `field.values` from `field.cells`; padding
/// lanes get no values. `source` may be null.
void code_cell_ends(PlaneCoder& coder, const CallPlanes& calls, const FieldPlanes* source,
                    FieldPlanes& field);

}  // namespace fidelis::codec
