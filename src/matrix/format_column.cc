#include "matrix/format_column.h"

namespace fidelis {

std::vector<FormatColumn> list_format_columns(const SiteBlock& sites, const CellBlock& cells,
                                              std::span<uint8_t* const> site_slots) {
  std::vector<FormatColumn> columns;
  columns.reserve(cells.columns.size());
  std::vector<size_t> offsets(sites.formats.size());
  for (const FieldColumn& stored : cells.columns) {
    FormatColumn& column = columns.emplace_back(
        FormatColumn{std::vector<FormatColumn::Layout>(offsets.size()), sites.format_indexes,
                     site_slots.empty() ? stored.rows.data() : site_slots.data()});
    for (size_t index = 0; index < offsets.size(); ++index) {
      const FieldShape shape = find_field_shape(sites.formats[index], stored.field_id);
      column.layouts[index] = {shape, offsets[index]};
      if (!site_slots.empty()) offsets[index] += shape.get_cell_size() * cells.sample_count;
    }
  }
  return columns;
}

}  // namespace fidelis
