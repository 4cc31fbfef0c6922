#pragma once

#include "maintenance/placement/job_planner.h"
#include "maintenance/placement/slow_disks.h"

namespace fidelis {

/// A stripe has one job at a time. This cancels a long one that reads from a slow disk, or that
/// delays a repair or an erasure which has become due since its start. The stripe's next job has
/// that work too, and avoids the slow disks. Not thread-safe.
class JobPreemptor {
 public:
  struct DueWork {
    std::set<ChunkPosition> repairs;
    bool has_erasure = false;
  };

  /// `job` is not sparse. This sets its `stop_source` and `avoided_node_ids`. An erasure has no
  /// other sources, and so yields only to a repair.
  void start_job(StripeJob& job, DueWork due_work, const SlowDisks& slow_disks, TimePoint now);
  void finish_job(StripeId stripe_id);
  void preempt_jobs(const std::function<DueWork(StripeId)>& find_due_work,
                    const SlowDisks& slow_disks, TimePoint now);

 private:
  struct RunningJob {
    std::stop_source stop_source;
    DueWork known_work;
    /// Empty if the job already avoids the slow ones.
    std::vector<uint32_t> source_node_ids;
    TimePoint next_check_time;
  };

  std::map<StripeId, RunningJob> running_jobs_;
  /// By stripe: until when its next job avoids the slow disks.
  std::map<StripeId, TimePoint> avoidance_end_times_;
};

}  // namespace fidelis
