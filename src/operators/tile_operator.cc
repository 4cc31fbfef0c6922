#include "operators/tile_operator.h"

#include <algorithm>
#include <array>

#include "operators/calls_operator.h"
#include "operators/carriers_operator.h"
#include "operators/cells_operator.h"
#include "operators/counts_operator.h"
#include "operators/sample_sums_operator.h"
#include "operators/sites_operator.h"
#include "operators/usage_operator.h"

namespace fidelis {
namespace {

using proto::TileTask;

/// Per field of a cell: to decode it, and for an operator to process it.
constexpr Duration kDecodeTime = 1ns;
constexpr Duration kOperatorTime = 1ns;

Result<TaskPlan> plan_cell_ranges(const TileTask& task, const OpenedIndex& index) {
  const TileReader& reader = *index.tile;
  const auto selection = FIDELIS_TRY(TaskSelection::expand_task(task, reader.get_sample_count()));
  // The size of a hidden sample's extents depends on its calls, so they are not read.
  std::vector<uint32_t> visible_samples = selection.sample_indexes;
  std::erase_if(visible_samples, [&](uint32_t sample_index) {
    return std::ranges::binary_search(task.hidden_sample_indexes(), sample_index);
  });
  TaskPlan plan{FIDELIS_TRY(
      reader.plan_ranges({selection.site_indexes, visible_samples, selection.field_ids}))};
  const uint64_t decoded_cell_count =
      count_unit_sites(reader, selection.site_indexes, reader.get_unit_site_count()) *
      (reader.get_layout() == Layout::kPositionMajor ? reader.get_sample_count()
                                                     : selection.sample_indexes.size());
  const uint64_t cell_count = selection.site_indexes.size() * selection.sample_indexes.size();
  plan.cpu_time =
      selection.field_ids.size() * (decoded_cell_count * kDecodeTime + cell_count * kOperatorTime);
  return plan;
}

/// Calls `run_operator` with the message that `get_request` returns, and the selected cells.
template <auto get_request, auto run_operator>
Result<TaskResult> run_on_cells(const TileTask& task, const OpenedIndex& index,
                                const ChunkFragments& fragments) {
  const TileReader& reader = *index.tile;
  const auto selection = FIDELIS_TRY(TaskSelection::expand_task(task, reader.get_sample_count()));
  const SelectedTile tile{reader,
                          selection.get_view(),
                          fragments,
                          selection.hidden_sample_indexes,
                          {&task, selection.site_indexes}};
  const Bytes bytes = FIDELIS_TRY(run_operator((task.*get_request)(), tile));
  return TaskResult{
      Buffer::copy_from(bytes),
      count_useful_bytes(reader, selection.get_view(), selection.site_indexes.size(),
                         task.cells().has_only_genotypes() ? reader.get_aligned_site_count()
                                                           : reader.get_unit_site_count())};
}

Result<TaskPlan> plan_site_ranges(const TileTask& task, const OpenedIndex& index) {
  return plan_sites_operator(task.sites(), *index.site);
}

Result<TaskResult> run_on_sites(const TileTask& task, const OpenedIndex& index,
                                const ChunkFragments& fragments) {
  return run_sites_operator(task.sites(), *index.site, fragments);
}

constexpr auto kOperators = std::to_array<TileOperator>({
    {.has_request = &TileTask::has_cells,
     .plan_ranges = plan_cell_ranges,
     .run_task = run_on_cells<&TileTask::cells, run_cells_operator>,
     .split_task = split_cells_task,
     .is_selection = true},
    {.has_request = &TileTask::has_sites,
     .plan_ranges = plan_site_ranges,
     .run_task = run_on_sites,
     .reads_site_chunk = true,
     .is_selection = true},
    {.has_request = &TileTask::has_counts,
     .plan_ranges = plan_cell_ranges,
     .run_task = run_on_cells<&TileTask::counts, run_counts_operator>},
    {.has_request = &TileTask::has_calls,
     .plan_ranges = plan_cell_ranges,
     .run_task = run_on_cells<&TileTask::calls, run_calls_operator>},
    {.has_request = &TileTask::has_carriers,
     .plan_ranges = plan_cell_ranges,
     .run_task = run_on_cells<&TileTask::carriers, run_carriers_operator>},
    {.has_request = &TileTask::has_usage,
     .plan_ranges = plan_cell_ranges,
     .run_task = run_on_cells<&TileTask::usage, run_usage_operator>},
    {.has_request = &TileTask::has_sample_sums,
     .plan_ranges = plan_cell_ranges,
     .run_task = run_on_cells<&TileTask::sample_sums, run_sample_sums_operator>},
});

}  // namespace

Result<const TileOperator*> find_tile_operator(const TileTask& task) {
  const auto is_requested = [&](const TileOperator& entry) { return (task.*entry.has_request)(); };
  const auto operator_count = std::ranges::count_if(kOperators, is_requested);
  if (operator_count == 1) return &*std::ranges::find_if(kOperators, is_requested);
  return make_error(ErrorCode::kInvalidArgument, "the task has operator_count={}, expected 1",
                    operator_count);
}

}  // namespace fidelis
