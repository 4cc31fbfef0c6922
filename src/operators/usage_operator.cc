#include "operators/usage_operator.h"

#include "base/byte_io.h"
#include "matrix/shape_narrowing.h"

namespace fidelis {

Result<Bytes> run_usage_operator(const proto::UsageOperator& request, const SelectedTile& tile) {
  if (tile.selection.field_ids.size() != 1) {
    return make_error(ErrorCode::kInvalidArgument, "the task has field_ids_size={}, expected 1",
                      tile.selection.field_ids.size());
  }
  Bytes result;
  FIDELIS_TRY(tile.decode_slices([&](auto /*site_indexes*/, const CellBlock& block) {
    for (uint32_t site = 0; site < block.site_count; ++site) {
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
