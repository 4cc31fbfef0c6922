#include "query/arrays/measured_block.h"

#include <algorithm>

#include "query/view/record_builder.h"
#include "query/view/stored_rows.h"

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

void append_info(const OutputSite& site, InfoColumn& info) {
  info.pair_counts.push_back(site.info_pair_count);
  info.pairs.append_value(site.info);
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
  measured.sites = sites;
  InfoColumn& info = measured.computed_info.emplace();
  return visit_block_records(schema.plan, measured.block, [&](const OutputRecord& record) {
    append_site(record.site, *sites);
    append_info(record.site, info);
    const CellSegment* segment = record.segments.data();
    for (const OutputField& field : record.fields) {
      const int32_t index = schema.format_indexes[field.key_index];
      for (const uint32_t sample_count : record.segment_sample_counts) {
        measure_cells(schema, index, {field.shape, (segment++)->data}, sample_count,
                      measured.extents);
      }
    }
    return Status();
  });
}

Result<InfoColumn> compute_subset_info(const ViewPlan& plan, const RowBlock& block) {
  InfoColumn info;
  Bytes& bytes = info.pairs.bytes;
  FIDELIS_TRY(StoredRows(plan, block).visit_rows([&](const StoredRow& row) {
    const size_t offset = info.pairs.offsets.back();
    const size_t max_end = offset + get_max_subset_info_size(row.site);
    if (bytes.size() < max_end) bytes.resize(2 * max_end);
    uint8_t* end = bytes.data() + offset;
    info.pair_counts.push_back(
        write_subset_info(end, plan.info_actions, row.site.info, row.allele_counts));
    info.pairs.offsets.push_back(end - bytes.data());
    return Status();
  }));
  bytes.resize(info.pairs.offsets.back());
  return info;
}

Status measure_stored_rows(const ArraySchema& schema, MeasuredBlock& measured) {
  const ViewPlan& plan = schema.plan;
  FIDELIS_TRY(plan.check_contig_index(measured.block.contig_index));
  const BatchRows& rows = measured.block.batches[0];
  measured.sites = rows.sites;
  if (plan.site_mode == SiteMode::kSubset) {
    measured.computed_info = FIDELIS_TRY(compute_subset_info(plan, measured.block));
  }
  for (const FieldMapping& field : plan.batches[0].fields) {
    if (field.column_index == kNoColumn) continue;
    const int32_t index = schema.format_indexes[field.key_index];
    const FieldColumn& column = rows.cells.columns[field.column_index];
    for (size_t site = 0; site < column.shapes.size(); ++site) {
      measure_cells(schema, index, {column.shapes[site], column.rows[site]},
                    rows.cells.sample_count, measured.extents);
    }
  }
  return {};
}

void measure_sites(const ArraySchema& schema, MeasuredBlock& measured) {
  ArrayExtents& extents = measured.extents;
  extents.row_count = measured.sites->get_site_count();
  for (const uint32_t allele_count : measured.sites->allele_counts) {
    extents.allele_count = std::max(extents.allele_count, allele_count);
  }
  const ByteColumn& pairs = measured.get_info(schema.plan).pairs;
  for (size_t row = 0; row < extents.row_count; ++row) {
    visit_info_pairs(pairs.get_value(row), [&](const InfoPair& pair) {
      const int32_t index = find_index(schema.info_indexes, pair.key_index);
      if (index == kNoKey) return;
      measure_cells(schema, index, {pair.value.shape, pair.value.data.data()}, 1, extents);
    });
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
  FIDELIS_TRY(returns_stored_rows(schema.plan) ? measure_stored_rows(schema, measured)
                                               : measure_records(schema, measured));
  measure_sites(schema, measured);
  return measured;
}

}  // namespace fidelis
