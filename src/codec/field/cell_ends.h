#pragma once

#include "codec/field/field_context.h"

/// A cell's trailing sentinels need no values. Its end is twice the number of values before them,
/// plus 1 if they are missing values rather than ends of vector. The end of "." is 0. A sentinel
/// anywhere else is coded as a value.
namespace fidelis::codec {

constexpr unsigned kEndStream = 0;

/// Value `index` of the cells of a field.
class ValueSlot {
 public:
  ValueSlot(const uint8_t* ends, size_t index)
      : ends_(ends), limit_(index * 2 + 1), missing_bit_(index == 0) {}
  ValueSlot(const FieldPlanes& field, size_t index) : ValueSlot(field.ends.data(), index) {}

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

/// Sets some rows of `field.ends` from `field.values`.
void find_cell_ends(const Grid& grid, const FieldPlanes& field, size_t first_row, size_t end_row);

/// Most blocks follow a rule that gives the ends from the calls. Finds those that these rows break.
void collect_end_statistics(const FieldContext& context, FieldStatistics& statistics);

/// Codes `context.field.ends`.
void code_cell_ends(const FieldContext& context);

}  // namespace fidelis::codec
