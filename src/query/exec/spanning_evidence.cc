#include "query/exec/spanning_evidence.h"

#include <algorithm>

#include "executor/removed_fields.h"
#include "operators/cells_operator.h"

namespace fidelis {
namespace {

/// The state of a task in flight.
constexpr uint64_t kTaskBytes = 4 << 10;
/// The usual number of field values in a byte of a Cells result.
constexpr uint64_t kValuesPerResultByte = 16;
/// A compressed cell of a Cells result.
constexpr uint64_t kResultCellBytes = 2;

/// Adds the Cells result of `sites` and `samples` to `counter`.
Status merge_evidence(const GroupSites& sites, const TileSamples& samples,
                      std::span<const FieldId> field_ids, const RemovedFields* removed_fields,
                      Buffer bytes, DerivationCounter& counter) {
  const auto result = FIDELIS_TRY(
      CellsResult::open_result(sites.site_indexes, kMaxFrameSiteCount, std::move(bytes)));
  CellBlock cells =
      FIDELIS_TRY(result.decode_block({sites.site_indexes, samples.sample_indexes, field_ids}));
  if (removed_fields != nullptr) {
    proto::TileTask task;
    set_task_sites(sites.site_indexes, task);
    task.mutable_field_ids()->Assign(field_ids.begin(), field_ids.end());
    removed_fields->set_task_fields(sites.site_group_index, task);
    RemovedTaskFields{&task, sites.site_indexes}.mark_fields(sites.site_indexes, cells);
  }
  for (uint32_t site = 0; site < cells.site_count; ++site) {
    FIDELIS_TRY(counter.add_site(make_site_key(sites.site_group_index, sites.site_indexes[site]),
                                 cells, site));
  }
  return {};
}

}  // namespace

std::vector<TileSamples> split_for_evidence(std::span<const TileSamples> tiles,
                                            uint64_t evidence_site_count) {
  const size_t step =
      std::max<size_t>(1, kMaxEvidenceCellCount / std::max<uint64_t>(1, evidence_site_count));
  return split_tile_samples(tiles, step);
}

Result<uint64_t> visit_spanning_evidence(TaskExecutor& executor, TileTaskStream stream,
                                         size_t batch_index, std::span<const TileSamples> tiles,
                                         const CallFields& fields, const CountTask& task,
                                         const EvidenceVisitor& visit_part) {
  uint64_t site_count = 0;
  for (const GroupSites& sites : task.site_groups) site_count += sites.site_indexes.size();
  if (site_count == 0) return 0;
  const std::vector<FieldId> field_ids = fields.list_field_ids();
  const std::vector<TileSamples> parts = split_for_evidence(tiles, site_count);
  // Of the part whose results are being merged.
  std::optional<DerivationCounter> counter;
  uint64_t received_bytes = 0;
  for (const TileSamples& samples : parts) {
    for (const GroupSites& sites : task.site_groups) {
      const auto merge_result = [&](Buffer result) -> Status {
        received_bytes += result.size();
        if (!counter) counter.emplace(task.derivations, task.length_records, fields);
        FIDELIS_TRY(merge_evidence(sites, samples, field_ids,
                                   executor.get_batch(batch_index).removed_fields.get(),
                                   std::move(result), *counter));
        if (&sites != &task.site_groups.back()) return {};
        visit_part(samples, *counter);
        counter.reset();
        return {};
      };
      proto::TileTask tile_task;
      set_task_sites(sites.site_indexes, tile_task);
      tile_task.mutable_field_ids()->Assign(field_ids.begin(), field_ids.end());
      tile_task.mutable_cells()->set_frame_site_count(kMaxFrameSiteCount);
      const uint64_t cell_count = sites.site_indexes.size() * samples.sample_indexes.size();
      FIDELIS_TRY(stream.add_task(
          executor.submit_task(batch_index, sites.site_group_index, samples, std::move(tile_task),
                               cell_count * field_ids.size() / kValuesPerResultByte),
          /*partition_index=*/0, kTaskBytes + (cell_count * kResultCellBytes), merge_result));
    }
  }
  FIDELIS_TRY(stream.merge_results());
  return received_bytes;
}

}  // namespace fidelis
