#include "operators/tile_task.h"

#include "operators/calls_operator.h"
#include "operators/carriers_operator.h"
#include "operators/cells_operator.h"
#include "operators/counts_operator.h"
#include "operators/sites_operator.h"
#include "operators/usage_operator.h"

namespace fidelis {
namespace {

/// Per field of a cell: to decode it, and for an operator to process it.
constexpr Duration kDecodeTime = 1ns;
constexpr Duration kOperatorTime = 1ns;

Status check_operator_count(const proto::TileTask& task) {
  const int operator_count = task.has_cells() + task.has_counts() + task.has_calls() +
                             task.has_sites() + task.has_carriers() + task.has_usage();
  if (operator_count == 1) return {};
  return make_error(ErrorCode::kInvalidArgument, "the task has operator_count={}, expected 1",
                    operator_count);
}

Result<Bytes> run_operator(const proto::TileTask& task, const SelectedTile& tile) {
  if (task.has_cells()) return run_cells_operator(task.cells(), tile);
  if (task.has_counts()) return run_counts_operator(task.counts(), tile);
  if (task.has_calls()) return run_calls_operator(task.calls(), tile);
  if (task.has_usage()) return run_usage_operator(task.usage(), tile);
  return run_carriers_operator(task.carriers(), tile);
}

}  // namespace

Result<TaskPlan> plan_tile_task(const proto::TileTask& task, const OpenedIndex& index) {
  FIDELIS_TRY(check_operator_count(task));
  if (task.has_sites() != (index.site != nullptr)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the operator does not apply to this kind of chunk");
  }
  if (task.has_sites()) return plan_sites_operator(task.sites(), *index.site);
  const TileReader& reader = *index.tile;
  const auto selection = FIDELIS_TRY(TaskSelection::expand_task(task, reader.get_sample_count()));
  TaskPlan plan{FIDELIS_TRY(reader.plan_ranges(selection.get_view()))};
  const uint64_t decoded_cell_count =
      count_unit_sites(reader, selection.site_indexes, reader.get_unit_site_count()) *
      (reader.get_layout() == Layout::kPositionMajor ? reader.get_sample_count()
                                                     : selection.sample_indexes.size());
  const uint64_t cell_count = selection.site_indexes.size() * selection.sample_indexes.size();
  plan.cpu_time =
      selection.field_ids.size() * (decoded_cell_count * kDecodeTime + cell_count * kOperatorTime);
  return plan;
}

Result<TaskResult> run_tile_task(const proto::TileTask& task, const OpenedIndex& index,
                                 const ChunkFragments& fragments) {
  FIDELIS_TRY(check_operator_count(task));
  if (task.has_sites()) return run_sites_operator(task.sites(), *index.site, fragments);
  const TileReader& reader = *index.tile;
  const auto selection = FIDELIS_TRY(TaskSelection::expand_task(task, reader.get_sample_count()));
  const Bytes bytes = FIDELIS_TRY(run_operator(
      task, {reader, selection.get_view(), fragments, selection.hidden_sample_indexes}));
  return TaskResult{
      Buffer::copy_from(bytes),
      count_useful_bytes(reader, selection.get_view(), selection.site_indexes.size(),
                         task.cells().has_only_genotypes() ? reader.get_aligned_site_count()
                                                           : reader.get_unit_site_count())};
}

}  // namespace fidelis
