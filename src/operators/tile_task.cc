#include "operators/tile_task.h"

#include "operators/tile_operator.h"

namespace fidelis {

Result<TaskPlan> plan_tile_task(const proto::TileTask& task, const OpenedIndex& index) {
  const TileOperator* const tile_operator = FIDELIS_TRY(find_tile_operator(task));
  if (tile_operator->reads_site_chunk != (index.site != nullptr)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the operator does not apply to this kind of chunk");
  }
  return tile_operator->plan_ranges(task, index);
}

Result<TaskResult> run_tile_task(const proto::TileTask& task, const OpenedIndex& index,
                                 const ChunkFragments& fragments) {
  return FIDELIS_TRY(find_tile_operator(task))->run_task(task, index, fragments);
}

}  // namespace fidelis
