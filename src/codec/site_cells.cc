#include "codec/site_cells.h"

#include <cstring>

namespace fidelis {

std::vector<size_t> SiteCells::sum_cell_sizes(size_t field_count) const {
  std::vector<size_t> sizes(format_count);
  for (size_t field = 0; field < field_count; ++field) {
    for (size_t format = 0; format < format_count; ++format)
      sizes[format] += get_shape(field, format).get_cell_size();
  }
  return sizes;
}

std::vector<FieldColumn> SiteCells::list_columns(std::span<const FieldId> field_ids,
                                                 size_t sample_count) const {
  std::vector<FieldColumn> columns;
  std::vector<size_t> offsets(format_count);
  for (const FieldId field_id : field_ids) {
    const FieldShape* const shapes = &format_shapes[columns.size() * format_count];
    FieldColumn& column = columns.emplace_back(FieldColumn{
        field_id, std::vector<FieldShape>(slots.size()), std::vector<uint8_t*>(slots.size())});
    FieldShape* shape = column.shapes.data();
    uint8_t** row = column.rows.data();
    uint8_t* const* slot = slots.data();
    for (const size_t* const format_offsets = offsets.data();
         const size_t format : format_indexes) {
      // Unlike an assignment, this copies the padding too, in one move.
      std::memcpy(shape++, shapes + format, sizeof(FieldShape));
      *row++ = *slot++ + format_offsets[format];
    }
    for (size_t format = 0; format < format_count; ++format)
      offsets[format] += shapes[format].get_cell_size() * sample_count;
  }
  return columns;
}

}  // namespace fidelis
