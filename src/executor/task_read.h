#pragma once

#include <functional>
#include <memory>

#include "executor/batch_tiles.h"
#include "executor/slot_read.h"
#include "proto/tile_task.pb.h"

/// Starts tasks on a control thread, which is that of a scan or of a TaskExecutor.
namespace fidelis {

/// A task on one tile, with what its choice of source needs.
struct PreparedTask {
  std::shared_ptr<const proto::TileTask> task;
  TileReadShape shape;
  uint64_t estimated_result_bytes = 0;
};

/// Adds `samples` to `task`, which has its sites, fields and operator. Thread-safe.
PreparedTask prepare_task(const proto::Manifest& manifest, uint32_t site_group_index,
                          const TileSamples& samples, proto::TileTask task,
                          uint64_t estimated_result_bytes);

/// Returns `sources` with each of them running tasks on a node.
std::shared_ptr<const SlotSources> make_task_sources(SlotSources sources);

/// The read gives SlotData::task_result. `end_callback` is that of ReadPlan.
std::shared_ptr<SlotRead> start_task_read(FetchContext& context, const PreparedTask& prepared,
                                          SlotSources sources,
                                          std::function<void()> end_callback = {});

}  // namespace fidelis
