#include "operators/usage_operator.h"

#include "base/byte_io.h"
#include "matrix/block_cells.h"
#include "matrix/private_records.h"
#include "matrix/shape_narrowing.h"
#include "operators/count_request.h"

namespace fidelis {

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
