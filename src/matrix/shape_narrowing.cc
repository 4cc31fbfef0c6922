#include "matrix/shape_narrowing.h"

#include <algorithm>
#include <cstring>

namespace fidelis {
namespace {

/// Returns an integer as int32, and the bits of a float or character.
int32_t read_word(const TypedValue& cell, size_t index) {
  if (cell.is_integer()) return cell.get_integer(index);
  if (cell.shape.type == ValueType::kChar) return cell.data[index];
  return load_unaligned<int32_t>(&cell.data[index * sizeof(float)]);
}

int32_t get_end_word(ValueType type) {
  constexpr int32_t kEndOfVectorFloatBits = 0x7f800002;
  if (type == ValueType::kChar) return 0;
  return type == ValueType::kFloat ? kEndOfVectorFloatBits : kEndOfVectorInt32;
}

ValueType find_narrowest_type(int32_t value) {
  // The 8 lowest values of each type are reserved.
  if (value <= kEndOfVectorInt32 || (value >= INT8_MIN + 8 && value <= INT8_MAX)) {
    return ValueType::kInt8;
  }
  return value >= INT16_MIN + 8 && value <= INT16_MAX ? ValueType::kInt16 : ValueType::kInt32;
}

/// Usually one of the first cells needs the stored shape, which ends the search.
FieldShape find_narrowest_shape(const FieldCells& cells, uint32_t sample_count) {
  if (cells.shape.get_cell_size() == 0) return cells.shape;
  const bool has_integers = cells.has_integers();
  const int32_t end_word = get_end_word(cells.shape.type);
  FieldShape shape{has_integers ? ValueType::kInt8 : cells.shape.type, 1};
  for (uint32_t sample = 0; sample < sample_count && shape != cells.shape; ++sample) {
    const TypedValue cell = cells.get_cell(sample);
    for (uint32_t index = 0; index < cells.shape.value_count; ++index) {
      const int32_t word = read_word(cell, index);
      if (word == end_word) break;
      shape.value_count = std::max(shape.value_count, index + 1);
      if (has_integers) {
        shape.type = std::clamp(find_narrowest_type(word), shape.type, cells.shape.type);
      }
    }
  }
  return shape;
}

void write_narrowed_cells(const FieldCells& cells, FieldShape shape, uint32_t sample_count,
                          uint8_t* output) {
  const size_t value_size = get_value_size(shape.type);
  const bool has_integers = cells.has_integers();
  const int32_t missing_value = kMissingInt32 >> (8 * (sizeof(int32_t) - value_size));
  for (uint32_t sample = 0; sample < sample_count; ++sample) {
    const TypedValue cell = cells.get_cell(sample);
    for (uint32_t index = 0; index < shape.value_count; ++index, output += value_size) {
      int32_t word = read_word(cell, index);
      if (has_integers && word <= kEndOfVectorInt32) word = missing_value + (word - kMissingInt32);
      std::memcpy(output, &word, value_size);
    }
  }
}

void update_formats(BatchRows& rows) {
  const auto sites = std::make_shared<SiteBlock>(*rows.sites);
  for (uint32_t site_index = 0; site_index < sites->get_site_count(); ++site_index) {
    RecordFormat format = sites->get_format(site_index);
    for (const FieldColumn& column : rows.cells.columns) {
      const auto field = std::ranges::find(format, column.field_id, &RecordField::field_id);
      if (field != format.end()) field->shape = column.shapes[site_index];
    }
    sites->format_indexes[site_index] = sites->add_format(format);
  }
  rows.sites = sites;
}

}  // namespace

FieldCells narrow_integer_type(const FieldCells& cells, uint32_t sample_count,
                               ScratchArena& arena) {
  const FieldShape shape{find_narrowest_shape(cells, sample_count).type, cells.shape.value_count};
  if (shape == cells.shape) return cells;
  uint8_t* const output = arena.allocate_bytes(sample_count * shape.get_cell_size());
  write_narrowed_cells(cells, shape, sample_count, output);
  return {shape, output};
}

bool has_any_value(const FieldCells& cells, uint32_t sample_count) {
  if (cells.shape.get_cell_size() == 0) return true;
  const int32_t end_word = get_end_word(cells.shape.type);
  const int32_t missing_word = cells.shape.type == ValueType::kChar ? '.' : end_word - 1;
  for (uint32_t sample = 0; sample < sample_count; ++sample) {
    const TypedValue cell = cells.get_cell(sample);
    const int32_t word = read_word(cell, 0);
    if (word == end_word) continue;
    if (word != missing_word || (cells.shape.value_count > 1 && read_word(cell, 1) != end_word)) {
      return true;
    }
  }
  return false;
}

bool is_omissible_field(const CallFields& fields, FieldId field_id) {
  return field_id != fields.genotype && field_id != fields.local_genotype &&
         std::ranges::count(fields.local_allele_lists, field_id) == 0 &&
         field_id != fields.block_length;
}

void omit_fields(BatchRows& rows, const CallFields& fields,
                 const std::function<bool(uint32_t, const RecordField&)>& is_unused) {
  std::shared_ptr<SiteBlock> sites;
  for (uint32_t site_index = 0; site_index < rows.sites->get_site_count(); ++site_index) {
    const auto is_omitted = [&](const RecordField& field) { return is_unused(site_index, field); };
    if (std::ranges::none_of(rows.sites->get_format(site_index), is_omitted)) continue;
    RecordFormat format = rows.sites->get_format(site_index);
    for (const RecordField& field : format) {
      if (is_omitted(field)) rows.cells.omitted_fields.emplace_back(site_index, field.field_id);
    }
    std::erase_if(format, is_omitted);
    for (FieldColumn& column : rows.cells.columns) {
      if (is_omissible_field(fields, column.field_id)) {
        column.shapes[site_index] = find_field_shape(format, column.field_id);
      }
    }
    if (!sites) sites = std::make_shared<SiteBlock>(*rows.sites);
    sites->format_indexes[site_index] = sites->add_format(format);
  }
  if (!sites) return;
  std::ranges::sort(rows.cells.omitted_fields);
  rows.site_slots.clear();
  rows.sites = sites;
}

void omit_unused_fields(BatchRows& rows, const CallFields& fields, uint32_t withdrawal_count,
                        bool has_all_samples) {
  omit_fields(rows, fields, [&](uint32_t site_index, const RecordField& field) {
    // Earlier versions marked LA and LAA in a batch without LGT.
    if (!is_omissible_field(fields, field.field_id)) return false;
    if (is_removed_field(field, withdrawal_count)) return true;
    return has_all_samples &&
           !has_any_value(find_field_cells(rows.cells, site_index, field.field_id),
                          rows.cells.sample_count);
  });
}

void narrow_shapes(BatchRows& rows, const CallFields& fields, PositionRange own_positions) {
  const uint32_t sample_count = rows.cells.sample_count;
  bool has_new_shape = false;
  for (FieldColumn& column : rows.cells.columns) {
    for (size_t site_index = 0; site_index < column.shapes.size(); ++site_index) {
      const FieldCells cells{column.shapes[site_index], column.rows[site_index]};
      const int64_t position = rows.sites->positions[site_index];
      const bool is_context =
          position >= own_positions.end ||
          std::max(position + 1, rows.sites->get_end(site_index)) <= own_positions.start;
      if (is_context && cells.shape.value_count > 1 && is_omissible_field(fields, column.field_id))
        continue;
      const FieldShape shape = find_narrowest_shape(cells, sample_count);
      if (shape == cells.shape) continue;
      // Other blocks may share the stored row as context.
      rows.cell_storage.push_back(Buffer::allocate(sample_count * shape.get_cell_size()));
      column.shapes[site_index] = shape;
      column.rows[site_index] = rows.cell_storage.back().data();
      write_narrowed_cells(cells, shape, sample_count, column.rows[site_index]);
      has_new_shape = true;
    }
  }
  if (!has_new_shape) return;
  rows.site_slots.clear();
  update_formats(rows);
}

}  // namespace fidelis
