#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "codec/typed_value.h"
#include "model/number_text.h"

namespace fidelis {

/// The cells of one field of one record, for the selected samples of its batch.
struct FieldCells {
  FieldShape shape;
  const uint8_t* data = nullptr;

  bool has_integers() const { return shape.value_count > 0 && TypedValue{shape}.is_integer(); }
  TypedValue get_cell(size_t sample_index) const {
    return {shape, {data + (sample_index * shape.get_cell_size()), shape.get_cell_size()}};
  }
  /// Returns the first element of a cell of ValueType::kChar.
  std::string_view get_first_text(size_t sample_index) const {
    const std::string_view text = view_as_text(get_cell(sample_index).data);
    return text.substr(0, std::min(text.find(','), text.find('\0')));
  }
  /// Returns the first value of the cell, or NaN when it has no number.
  double read_number(size_t sample_index) const {
    if (has_integers()) {
      const int32_t value = get_cell(sample_index).get_integer(0);
      return value > kEndOfVectorInt32 ? value : std::nan("");
    }
    if (shape.type == ValueType::kChar)
      return parse_number_text(get_first_text(sample_index)).value_or(std::nan(""));
    if (shape.type != ValueType::kFloat || shape.value_count == 0) return std::nan("");
    return load_unaligned<float>(get_cell(sample_index).data.data());
  }
  /// The values of the first `sample_count` cells.
  TypedValue get_cells(size_t sample_count) const {
    return {shape, {data, sample_count * shape.get_cell_size()}};
  }
};

/// Returns cells of ValueType::kAbsent when `cells` or the record lacks the field.
inline FieldCells find_field_cells(const CellBlock& cells, uint32_t site_index,
                                   std::optional<FieldId> field_id) {
  if (!field_id) return {};
  const auto column = std::ranges::find(cells.columns, *field_id, &FieldColumn::field_id);
  if (column == cells.columns.end()) return {};
  return {column->shapes[site_index], column->rows[site_index]};
}

}  // namespace fidelis
