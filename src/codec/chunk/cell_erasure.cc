#include <algorithm>

#include "base/byte_io.h"
#include "codec/chunk/chunk_reader.h"

namespace fidelis::codec {
namespace {

/// Returns a cell that prints as ".", or as "./." for a diploid GT.
Bytes build_missing_cell(FieldRole role, FieldShape shape) {
  const size_t value_size = get_value_size(shape.type);
  Bytes cell;
  for (uint32_t index = 0; index < shape.value_count && value_size != 0; ++index) {
    const uint32_t is_end = index != 0;
    uint32_t value = (1U << (value_size * 8 - 1)) + is_end;
    if (shape.type == ValueType::kChar) {
      value = is_end != 0 ? 0 : '.';
    } else if (shape.type == ValueType::kFloat) {
      value = 0x7f800001 + is_end;
    } else if (role == FieldRole::kGenotype) {
      value = 0;
    }
    append_bytes(cell, {reinterpret_cast<const uint8_t*>(&value), value_size});
  }
  return cell;
}

}  // namespace

void ChunkReader::erase_cells(const CellBlock& cells,
                              std::span<const uint32_t> sample_indexes) const {
  for (const FieldColumn& column : cells.columns) {
    const auto field = std::ranges::find(get_header().fields, column.field_id, &ChunkField::id);
    if (field == get_header().fields.end()) continue;
    for (uint32_t site = 0; site < cells.site_count; ++site) {
      const Bytes cell = build_missing_cell(field->role, column.shapes[site]);
      for (const uint32_t sample : sample_indexes)
        std::ranges::copy(cell, column.rows[site] + sample * cell.size());
    }
  }
}

}  // namespace fidelis::codec
