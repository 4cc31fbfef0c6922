#pragma once

#include "codec/chunk/cell_digest.h"
#include "codec/chunk/chunk_header.h"
#include "codec/field/block_codec.h"

namespace fidelis::codec {

/// Returns null if `cells` lacks the field.
inline const FieldColumn* find_column(const CellBlock& cells, FieldId field_id) {
  const auto column = std::ranges::lower_bound(cells.columns, field_id, {}, &FieldColumn::field_id);
  return column != cells.columns.end() && column->field_id == field_id ? &*column : nullptr;
}

/// As visit_field_encoders(), for the blocks that share one stream of the first field.
template <typename Visitor>
void visit_stream_blocks(const ChunkHeader& header, const CellBlock& cells, uint32_t first_site,
                         uint32_t site_count, SiteHashes* hashes, Visitor& visit) {
  const Grid grid(header.sample_count);
  const std::vector<FieldRole> roles = header.get_roles();
  const auto load_field = [&](BlockCodec& codec, size_t field, uint32_t offset) {
    const FieldColumn* column = find_column(cells, header.fields[field].id);
    codec.load_field(field, column, first_site + offset, header.needs_minimal_site_columns(),
                     [=](std::span<const uint32_t> sites) {
                       if (hashes != nullptr && column != nullptr)
                         hashes->add_rows(*column, first_site + offset, sites);
                     });
  };
  const Plane<int32_t> allele_counts(site_count);
  std::copy_n(&cells.allele_counts[first_site], site_count, allele_counts.data());
  const SiteOrder first_order =
      SiteOrder::order_sites({allele_counts.data(), site_count}, roles[0]);
  BlockCodec first_codec(grid, first_order, roles);
  load_field(first_codec, 0, 0);
  visit(0, [&](auto& coder) {
    coder.code_site_column(allele_counts.data(), site_count);
    first_codec.encode_field(0, coder);
  });
  for (uint32_t offset = 0; offset < site_count; offset += header.unit_site_count) {
    if (offset != 0) visit(0, [](auto& /*coder*/) {});
    if (roles.size() == 1) continue;
    const SiteOrder order = SiteOrder::order_sites(
        {&allele_counts[offset], std::min(header.unit_site_count, site_count - offset)}, roles[1]);
    BlockCodec codec(grid, order, roles, &first_codec, offset);
    for (size_t field = 1; field < roles.size(); ++field) load_field(codec, field, offset);
    for (size_t field = 1; field < roles.size(); ++field)
      visit(field, [&](auto& coder) { codec.encode_field(field, coder); });
  }
}

/// Calls `visit(field_index, encode)` for each block of `cells` and each field of `header`, in that
/// order. `visit` calls `encode(coder)` once, which passes that field of that block to a
/// PlaneCoder. `cells` begins at a multiple of `header.first_field_site_count` in the tile.
/// Their rows are added to `hashes`, unless that is null.
template <typename Visitor>
void visit_field_encoders(const ChunkHeader& header, const CellBlock& cells, SiteHashes* hashes,
                          Visitor visit) {
  const uint32_t step = header.first_field_site_count;
  for (uint32_t site = 0; site < cells.site_count; site += step)
    visit_stream_blocks(header, cells, site, std::min(step, cells.site_count - site), hashes,
                        visit);
}

}  // namespace fidelis::codec
