#pragma once

#include <future>
#include <memory>

#include "node/compute_queue.h"
#include "node/connection_quota.h"
#include "node/degraded_read_log.h"
#include "node/id_list_cache.h"
#include "node/node_context.h"
#include "proto/tile_task.pb.h"

namespace fidelis {

/// Serves RunTasksRequest, for every role. No thread waits for the disk. Stop the server before
/// destroying the service, which waits for its tasks.
class TaskService {
 public:
  TaskService(const NodeContext& context, DegradedReadLog& degraded_reads);
  ~TaskService();

 private:
  class TaskBatch;
  class TaskRun;

  Status start_tasks(proto::RunTasksRequest request, const std::shared_ptr<ServerCall>& call);

  const NodeContext context_;
  DegradedReadLog& degraded_reads_;
  /// Bounds the pages of the tasks that wait for the disk or the CPU.
  const std::shared_ptr<ConnectionQuota> quota_;
  IdListCache id_lists_;
  /// Each request shares it, so its future is ready once all have released it.
  std::shared_ptr<std::promise<void>> lifetime_ = std::make_shared<std::promise<void>>();
  /// For the Cells and Sites operators, which serve lookups and degraded reads.
  ComputeQueue selection_queue_{get_cpu_count()};
  /// For the operators that process whole regions. On a saturated core they get a third of the
  /// share of an I/O thread, which answers every user's short requests (journal/hot-region.md).
  ComputeQueue analysis_queue_{get_cpu_count(), /*nice_increment=*/5};
};

}  // namespace fidelis
