#include "codec/chunk/block_encoder.h"

#include "codec/field/block_codec.h"

namespace fidelis::codec {
namespace {

const FieldColumn* find_column(const CellBlock& cells, FieldId field_id) {
  const auto column = std::ranges::lower_bound(cells.columns, field_id, {}, &FieldColumn::field_id);
  return column != cells.columns.end() && column->field_id == field_id ? &*column : nullptr;
}

/// As visit_field_encoders(), for the blocks that share one stream of the first field.
void visit_blocks(const ChunkHeader& header, const CellBlock& cells, uint32_t first_site,
                  uint32_t site_count,
                  const std::function<void(size_t, const FieldEncoder&)>& visit) {
  const Grid grid(header.sample_count);
  const std::vector<FieldRole> roles = header.get_roles();
  const Plane<int32_t> allele_counts(site_count);
  std::copy_n(&cells.allele_counts[first_site], site_count, allele_counts.data());
  const SiteOrder first_order =
      SiteOrder::order_sites({allele_counts.data(), site_count}, roles[0]);
  BlockCodec first_codec(grid, first_order, roles);
  visit(0, [&](PlaneCoder& coder) {
    coder.code_site_column(allele_counts.data(), site_count);
    first_codec.encode_field(0, find_column(cells, header.fields[0].id), first_site, coder);
  });
  for (uint32_t offset = 0; offset < site_count; offset += header.unit_site_count) {
    if (offset != 0) visit(0, [](PlaneCoder& /*coder*/) {});
    if (roles.size() == 1) continue;
    const SiteOrder order = SiteOrder::order_sites(
        {&allele_counts[offset], std::min(header.unit_site_count, site_count - offset)}, roles[1]);
    BlockCodec codec(grid, order, roles, &first_codec, offset);
    for (size_t field = 1; field < roles.size(); ++field) {
      visit(field, [&](PlaneCoder& coder) {
        codec.encode_field(field, find_column(cells, header.fields[field].id), first_site + offset,
                           coder);
      });
    }
  }
}

}  // namespace

void visit_field_encoders(const ChunkHeader& header, const CellBlock& cells, uint32_t first_site,
                          uint32_t site_count,
                          const std::function<void(size_t, const FieldEncoder&)>& visit) {
  const uint32_t step = header.first_field_site_count;
  for (uint32_t offset = 0; offset < site_count; offset += step)
    visit_blocks(header, cells, first_site + offset, std::min(step, site_count - offset), visit);
}

}  // namespace fidelis::codec
