#include "codec/chunk/tile_source.h"

#include <numeric>

namespace fidelis::codec {
namespace {

std::vector<uint32_t> list_indexes(uint32_t first, uint32_t count) {
  std::vector<uint32_t> indexes(count);
  std::iota(indexes.begin(), indexes.end(), first);
  return indexes;
}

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

/// Appends the sites of `part`, whose rows must outlive `cells`.
void append_sites(const CellBlock& part, CellBlock& cells) {
  const auto append = [](auto& output, const auto& input) {
    output.insert(output.end(), input.begin(), input.end());
  };
  cells.site_count += part.site_count;
  append(cells.allele_counts, part.allele_counts);
  for (size_t column = 0; column < part.columns.size(); ++column) {
    append(cells.columns[column].shapes, part.columns[column].shapes);
    append(cells.columns[column].rows, part.columns[column].rows);
  }
}

}  // namespace

Status TileSource::add_chunk(const Buffer& chunk) {
  const ChunkIndex index = FIDELIS_TRY(ChunkIndex::parse_chunk(chunk));
  const ChunkHeader& header = index.get_header();
  if (parts_.empty()) {
    header_ = header;
    header_.site_count = 0;
    header_.fields.clear();
  }
  if (header.sample_count != header_.sample_count ||
      header.site_count > INT32_MAX - header_.site_count) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "block does not fit its tile: sample_count={} tile_sample_count={} first_site={}",
        header.sample_count, header_.sample_count, header_.site_count);
  }
  parts_.push_back({header_.site_count, chunk});
  header_.site_count += header.site_count;
  add_fields(header);
  return {};
}

void TileSource::add_fields(const ChunkHeader& header) {
  const auto get_key = [](const ChunkField& field) { return std::pair(field.role, field.id); };
  for (const ChunkField& field : header.fields) {
    if (field.id == kPlaceholderFieldId) continue;
    const auto position = std::ranges::lower_bound(header_.fields, get_key(field), {}, get_key);
    if (position == header_.fields.end() || position->id != field.id) {
      header_.fields.insert(position, field);
    } else {
      position->max_cell_size = std::max(position->max_cell_size, field.max_cell_size);
    }
  }
}

void TileSource::erase_samples(std::span<const uint32_t> sample_indexes) {
  erased_samples_.assign(sample_indexes.begin(), sample_indexes.end());
}

void TileSource::erase_cells(const CellBlock& cells) const {
  for (const FieldColumn& column : cells.columns) {
    const FieldRole role =
        std::ranges::find(header_.fields, column.field_id, &ChunkField::id)->role;
    for (uint32_t site = 0; site < cells.site_count; ++site) {
      const Bytes cell = build_missing_cell(role, column.shapes[site]);
      for (const uint32_t sample : erased_samples_)
        std::ranges::copy(cell, column.rows[site] + sample * cell.size());
    }
  }
}

Status TileSource::visit_sites(uint32_t first_site, uint32_t site_count,
                               const Visitor& visit) const {
  std::vector<FieldId> field_ids;
  for (const ChunkField& field : header_.fields) field_ids.push_back(field.id);
  std::ranges::sort(field_ids);
  const std::vector<uint32_t> samples = list_indexes(0, header_.sample_count);
  CellBlock cells{.sample_count = header_.sample_count};
  for (const FieldId field_id : field_ids) cells.columns.push_back({field_id});

  std::vector<Buffer> storages;
  auto part = std::ranges::upper_bound(parts_, first_site, {}, &Part::first_site) - 1;
  for (; cells.site_count < site_count; ++part) {
    const ChunkReader reader(FIDELIS_TRY(ChunkIndex::parse_chunk(part->chunk)));
    const uint32_t first = first_site + cells.site_count - part->first_site;
    const std::vector<uint32_t> sites = list_indexes(
        first, std::min(reader.get_site_count() - first, site_count - cells.site_count));
    const CellBlock part_cells =
        FIDELIS_TRY(reader.decode_block({sites, samples, field_ids}, ChunkFragments(part->chunk)));
    append_sites(part_cells, cells);
    storages.push_back(part_cells.storage);
  }
  if (!erased_samples_.empty()) erase_cells(cells);
  visit(cells);
  return {};
}

Status TileSource::visit_all_sites(uint32_t step_site_count, const Visitor& visit) const {
  for (uint32_t site = 0; site < header_.site_count; site += step_site_count) {
    FIDELIS_TRY(visit_sites(site, std::min(step_site_count, header_.site_count - site), visit));
  }
  return {};
}

}  // namespace fidelis::codec
