#include "query/output/arrays/measured_block.h"

#include <algorithm>

#include "formats/vcf/typed_output.h"
#include "query/output/arrays/number_rows.h"
#include "query/rows/record_builder.h"

namespace fidelis {
namespace {

void widen_shape(FieldShape& shape, FieldShape other) {
  shape = {std::max(shape.type, other.type), std::max(shape.value_count, other.value_count)};
}

template <typename T>
bool has_sentinel_value(const uint8_t* values, size_t value_count) {
  uint8_t is_found = 0;
  for (size_t index = 0; index < value_count; ++index) {
    is_found |= (load_unaligned<T>(values + (index * sizeof(T))) | 1) == -1;
  }
  return is_found != 0;
}

bool has_sentinel_value(const FieldCells& cells, size_t cell_count) {
  const size_t count = cell_count * cells.shape.value_count;
  if (cells.shape.type == ValueType::kInt8) return has_sentinel_value<int8_t>(cells.data, count);
  if (cells.shape.type == ValueType::kInt16) return has_sentinel_value<int16_t>(cells.data, count);
  return cells.shape.type == ValueType::kInt32 && has_sentinel_value<int32_t>(cells.data, count);
}

[[gnu::always_inline]] inline void measure_cells(const ArraySchema& schema, size_t key_index,
                                                 const FieldCells& cells, size_t cell_count,
                                                 ArrayExtents& extents) {
  if (cells.shape.value_count == 0) return;
  const ArrayKey& key = schema.keys[key_index];
  FieldShape& shape = extents.shapes[key_index];
  if (!key.is_genotype() && has_sentinel_value(cells, cell_count))
    extents.needs_mask[key_index] = key.type == "Integer";
  if (cells.shape.type != ValueType::kChar) return widen_shape(shape, cells.shape);
  widen_shape(shape, {ValueType::kChar, 1});
  for (size_t index = 0; !key.is_scalar() && index < cell_count; ++index) {
    const auto comma_count = std::ranges::count(cells.get_cell(index).data, ',');
    widen_shape(shape, {ValueType::kChar, static_cast<uint32_t>(comma_count + 1)});
  }
}

void measure_rows(const ArraySchema& schema, size_t key_index, const NumberRows& rows,
                  ArrayExtents& extents) {
  for (const uint32_t row : rows.measure_plain_rows(extents.shapes[key_index]))
    measure_cells(schema, key_index, rows.get_row(row), rows.get_cell_count(), extents);
}

/// Call it for an INFO key that a row has. A String key without a value takes an element too.
void measure_present_key(const ArraySchema& schema, size_t key_index, ArrayExtents& extents) {
  FieldShape& shape = extents.shapes[key_index];
  const std::string& type = schema.keys[key_index].type;
  if (shape.value_count == 0 && (type == "String" || type == "Character")) {
    shape = {ValueType::kChar, 1};
  }
}

void append_site(const OutputSite& site, SiteBlock& sites) {
  sites.positions.push_back(site.position);
  sites.reference_lengths.push_back(site.reference_length);
  sites.allele_counts.push_back(site.allele_count);
  sites.quality_bits.push_back(site.quality_bits);
  sites.ids.append_value(site.id);
  sites.alleles.append_value(site.alleles);
  sites.filters.append_value(site.filters);
}

Status measure_records(const ArraySchema& schema, MeasuredBlock& measured) {
  const auto sites = std::make_shared<SiteBlock>();
  ColumnBatch& columns = measured.columns;
  columns.contig_index = schema.plan.contig_indexes[measured.block.contig_index];
  columns.sites = sites;
  ByteColumn& info = columns.computed_pairs.emplace_back();
  columns.info.push_back({kNoKey, &info});
  return visit_block_records(schema.plan, measured.block, [&](const OutputRecord& record) {
    append_site(record.site, *sites);
    columns.info_pair_counts.push_back(record.site.info_pair_count);
    info.append_value(record.site.info);
    for (const OutputField& field : record.measured_fields)
      widen_shape(measured.extents.shapes[schema.format_indexes[field.key_index]], field.shape);
    const CellRun* run = record.runs.data();
    for (const OutputField& field : record.fields) {
      const int32_t index = schema.format_indexes[field.key_index];
      for (const uint32_t sample_count : record.run_sample_counts) {
        measure_cells(schema, index, {field.shape, (run++)->data}, sample_count, measured.extents);
      }
    }
    return Status();
  });
}

Status measure_stored_rows(const ArraySchema& schema, MeasuredBlock& measured) {
  measured.columns = FIDELIS_TRY(make_column_batch(schema.plan, measured.block, InfoParts::kByKey));
  const ColumnBatch& columns = measured.columns;
  for (const FieldMapping& field : schema.plan.batches[0].fields) {
    if (field.column_index == kNoColumn) continue;
    measure_rows(schema, schema.format_indexes[field.key_index],
                 {columns.fields[field.column_index], columns.sample_count}, measured.extents);
  }
  return {};
}

void measure_sites(const ArraySchema& schema, MeasuredBlock& measured) {
  ArrayExtents& extents = measured.extents;
  extents.row_count = measured.columns.get_row_count();
  if (extents.row_count == 0) return;
  extents.allele_count =
      std::max<uint32_t>(1, std::ranges::max(measured.columns.sites->allele_counts));
  for (const InfoPart& part : measured.columns.info) {
    const int32_t key_index = part.key_index;
    if (const int32_t index = find_index(schema.info_indexes, key_index); index != kNoKey) {
      measure_rows(schema, index, {key_index, *part.pairs, part.entry_indexes}, extents);
      if (!part.pairs->bytes.empty()) measure_present_key(schema, index, extents);
    }
    for (size_t row = 0; key_index == kNoKey && row < extents.row_count; ++row) {
      visit_info_pairs(part.get_pairs(row), [&](const InfoPair& pair) {
        const int32_t index = find_index(schema.info_indexes, pair.key_index);
        if (index == kNoKey) return;
        measure_cells(schema, index, {pair.value.shape, pair.value.data.data()}, 1, extents);
        measure_present_key(schema, index, extents);
      });
    }
  }
}

}  // namespace

void ArrayExtents::add_extents(const ArrayExtents& other) {
  row_count += other.row_count;
  allele_count = std::max(allele_count, other.allele_count);
  for (size_t index = 0; index < shapes.size(); ++index) {
    widen_shape(shapes[index], other.shapes[index]);
    needs_mask[index] = needs_mask[index] || other.needs_mask[index];
  }
}

Result<MeasuredBlock> measure_block(const ArraySchema& schema, RowBlock block) {
  MeasuredBlock measured{.block = std::move(block),
                         .extents = {.shapes = std::vector<FieldShape>(schema.keys.size()),
                                     .needs_mask = std::vector<bool>(schema.keys.size())}};
  FIDELIS_TRY(schema.plan.keeps_stored_cells() ? measure_stored_rows(schema, measured)
                                               : measure_records(schema, measured));
  measure_sites(schema, measured);
  return measured;
}

MeasuredBlock measure_site_columns(const ArraySchema& schema, ColumnBatch columns) {
  MeasuredBlock measured{.columns = std::move(columns),
                         .extents = {.shapes = std::vector<FieldShape>(schema.keys.size()),
                                     .needs_mask = std::vector<bool>(schema.keys.size())},
                         .copied_fields = std::vector<CopiedField>()};
  measure_sites(schema, measured);
  return measured;
}

Status release_rejected_rows(const ArraySchema& schema, MeasuredBlock& measured) {
  // A CopiedField of a few samples is larger than the rejected cells that it would release.
  constexpr size_t kOverheadSampleCount = 64;
  const size_t sample_count = schema.plan.header.sample_names.size();
  if (measured.extents.row_count * ((2 * sample_count) + kOverheadSampleCount) >=
      measured.block.row_count * (sample_count + 1))
    return {};
  std::vector<CopiedField> fields;
  size_t row_index = 0;
  FIDELIS_TRY(visit_block_records(schema.plan, measured.block, [&](const OutputRecord& record) {
    const CellRun* run = record.runs.data();
    for (const OutputField& field : record.fields) {
      const size_t cell_size = field.shape.get_cell_size();
      fields.push_back({row_index, field, Buffer::allocate(cell_size * sample_count)});
      uint8_t* next_cell = fields.back().cells.data();
      for (const uint32_t run_sample_count : record.run_sample_counts)
        next_cell = std::copy_n((run++)->data, cell_size * run_sample_count, next_cell);
    }
    ++row_index;
    return Status();
  }));
  measured.copied_fields = std::move(fields);
  measured.columns.fields.clear();
  measured.block = {};
  return {};
}

}  // namespace fidelis
