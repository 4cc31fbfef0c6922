#include "client/arrays/array_extents.h"

#include <algorithm>

#include "client/view/merged_row.h"
#include "client/view/record_builder.h"

namespace fidelis {
namespace {

void widen_shape(FieldShape& shape, FieldShape other) {
  shape = {std::max(shape.type, other.type), std::max(shape.value_count, other.value_count)};
}

void measure_cells(const ArrayKey& key, const FieldCells& cells, size_t cell_count,
                   FieldShape& shape) {
  if (cells.shape.value_count == 0) return;
  if (cells.shape.type != ValueType::kChar) return widen_shape(shape, cells.shape);
  widen_shape(shape, {ValueType::kChar, 1});
  for (size_t index = 0; !key.is_scalar() && index < cell_count; ++index) {
    const auto comma_count = std::ranges::count(cells.get_cell(index).data, ',');
    widen_shape(shape, {ValueType::kChar, static_cast<uint32_t>(comma_count + 1)});
  }
}

void measure_record(const ArraySchema& schema, const OutputRecord& record, ArrayExtents& extents) {
  ++extents.row_count;
  extents.allele_count = std::max(extents.allele_count, record.site.allele_count);
  visit_info_pairs(record.site.info, [&](const InfoPair& pair) {
    const int32_t index = find_index(schema.info_indexes, pair.key_index);
    if (index == kNoKey) return;
    measure_cells(schema.keys[index], {pair.value.shape, pair.value.data.data()}, 1,
                  extents.shapes[index]);
  });
  const CellSegment* segment = record.segments.data();
  for (const OutputField& field : record.fields) {
    const int32_t index = schema.format_indexes[field.key_index];
    for (const uint32_t sample_count : record.segment_sample_counts) {
      measure_cells(schema.keys[index], {field.shape, (segment++)->data}, sample_count,
                    extents.shapes[index]);
    }
  }
}

}  // namespace

ArraySchema::ArraySchema(const ViewPlan& view_plan)
    : plan(view_plan),
      format_indexes(plan.header.key_names.size(), kNoKey),
      info_indexes(format_indexes),
      filter_indexes(format_indexes) {
  for (const HeaderLine& line : plan.header.lines) {
    const std::string_view kind = line.get_kind();
    if (line.dictionary_index == kNoKey || kind == "contig") continue;
    const std::string name(line.find_attribute("ID"));
    if (kind == "FILTER") {
      filter_indexes[line.dictionary_index] = static_cast<int32_t>(filter_names.size());
      filter_names.push_back(name);
      continue;
    }
    const bool is_format = kind == "FORMAT";
    (is_format ? format_indexes : info_indexes)[line.dictionary_index] =
        static_cast<int32_t>(keys.size());
    keys.push_back({name, is_format, std::string(line.find_attribute("Number")),
                    std::string(line.find_attribute("Type"))});
  }
}

void ArrayExtents::add_extents(const ArrayExtents& other) {
  row_count += other.row_count;
  allele_count = std::max(allele_count, other.allele_count);
  for (size_t index = 0; index < shapes.size(); ++index) {
    widen_shape(shapes[index], other.shapes[index]);
  }
}

Result<ArrayExtents> measure_block(const ArraySchema& schema, const RowBlock& block) {
  ArrayExtents extents{.shapes = std::vector<FieldShape>(schema.keys.size())};
  FIDELIS_TRY(visit_block_records(schema.plan, block, [&](const OutputRecord& record) {
    measure_record(schema, record, extents);
    return Status();
  }));
  return extents;
}

}  // namespace fidelis
