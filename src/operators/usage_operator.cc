#include "operators/usage_operator.h"

#include <numeric>

#include "base/byte_io.h"
#include "matrix/block_cells.h"
#include "matrix/private_records.h"
#include "matrix/shape_narrowing.h"
#include "operators/count_request.h"

namespace fidelis {
namespace {

/// Returns a view of the site `site_index` of `block`.
CellBlock slice_site(const CellBlock& block, uint32_t site_index) {
  CellBlock cells{.site_count = 1,
                  .sample_count = block.sample_count,
                  .allele_counts = {block.allele_counts[site_index]}};
  for (const FieldColumn& column : block.columns) {
    FieldColumn& added = cells.columns.emplace_back();
    added.field_id = column.field_id;
    added.shapes = {column.shapes[site_index]};
    added.rows = {column.rows[site_index]};
  }
  return cells;
}

/// Returns 1 plus the least index from `start` on of a sample that needs the row of the only site
/// of `cells`, or 0 without one.
uint32_t find_carrier_number(const CarrierFields& fields, const CellBlock& cells, uint32_t start) {
  const auto has_carrier_before = [&](uint32_t end) {
    return fields.needs_row(slice_samples(cells, start, end - start), 0);
  };
  uint32_t end = cells.sample_count;
  if (start == end || !has_carrier_before(end)) return 0;
  while (end - start > 1) {
    const uint32_t middle = std::midpoint(start, end);
    (has_carrier_before(middle) ? end : start) = middle;
  }
  return end;
}

void append_carriers(const CarrierFields& fields, const CellBlock& block, uint32_t site_index,
                     Bytes& result) {
  const bool has_carriers = fields.needs_row(block, site_index);
  const CellBlock cells = has_carriers ? slice_site(block, site_index) : CellBlock();
  uint32_t number = has_carriers ? find_carrier_number(fields, cells, 0) : 0;
  append_varint(result, number);
  for (uint32_t index = 1; index < kListedCarrierCount; ++index) {
    if (number != 0) number = find_carrier_number(fields, cells, number);
    append_varint(result, number);
  }
}

}  // namespace

Result<Bytes> run_usage_operator(const proto::UsageOperator& request, const SelectedTile& tile) {
  if (!request.has_call_fields() && tile.selection.field_ids.size() != 1) {
    return make_error(ErrorCode::kInvalidArgument, "the task has field_ids_size={}, expected 1",
                      tile.selection.field_ids.size());
  }
  const CallFields call_fields = decode_call_fields(request.call_fields());
  CarrierFields carrier_fields{call_fields};
  if (request.has_dosage_field_id()) carrier_fields.dosage = request.dosage_field_id();
  Bytes result;
  FIDELIS_TRY(tile.decode_slices([&](auto /*site_indexes*/, const CellBlock& block) {
    for (uint32_t site = 0; site < block.site_count; ++site) {
      if (request.has_call_fields() && request.lists_carriers()) {
        append_carriers(carrier_fields, block, site, result);
        continue;
      }
      if (request.has_call_fields()) {
        append_varint(result, request.finds_carriers()
                                  ? uint32_t{carrier_fields.needs_row(block, site)}
                                  : find_max_reference_length(block, site, call_fields));
        continue;
      }
      const FieldCells cells = find_field_cells(block, site, tile.selection.field_ids[0]);
      append_varint(result, request.reads_block_lengths()
                                ? find_max_block_length(cells.get_cells(block.sample_count))
                                : uint32_t{has_any_value(cells, block.sample_count)});
    }
    return Status();
  }));
  return result;
}

}  // namespace fidelis
