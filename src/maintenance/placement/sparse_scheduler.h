#pragma once

#include <stop_token>

#include "maintenance/placement/job_planner.h"
#include "maintenance/placement/slow_disks.h"
#include "maintenance/placement/sparse_sources.h"
#include "maintenance/placement/stripe_backoffs.h"

namespace fidelis {

/// Plans the jobs that build, copy and move the chunks of sparse slots, for a RepairScheduler. Such
/// a job has no other work and can be cancelled, its failures count only here, and it takes only a
/// part of the transfer limits. So it holds back no repair or erasure. Not thread-safe.
class SparseScheduler {
 public:
  struct Plan {
    /// It counts in the limiter and the table's load, as a JobPlanner's job does.
    std::optional<StripeJob> job;
    /// A transfer was left out because of the limits, or because a source is not ready.
    bool is_limited = false;
    bool lacks_source = false;
  };

  /// `repair_exclusions` are those of the other jobs.
  SparseScheduler(StripeTable& table, TransferLimiter& limiter,
                  const MachineExclusions& repair_exclusions, const SlowDisks& slow_disks)
      : table_(table),
        limiter_(limiter),
        repair_exclusions_(repair_exclusions),
        slow_disks_(slow_disks) {}

  /// `due_needs` are among `assessment.sparse_needs`, or move intact chunks off slow disks.
  Plan plan_job(const proto::Stripe& stripe, int64_t revision, const StripeAssessment& assessment,
                std::span<const ChunkNeed> due_needs, TimePoint now);
  void finish_job(const StripeJob& job, bool has_failed,
                  std::span<const uint32_t> failed_target_node_ids, TimePoint now);

  /// The stripe gets no job before this time, because its last one has failed.
  TimePoint get_backoff_end_time(StripeId stripe_id) const {
    return backoffs_.get_end_time(stripe_id);
  }
  void clear_backoffs() { backoffs_ = {}; }
  /// Whether the cluster's limits allow another transfer.
  bool has_build_capacity(TransferReason reason) const;

 private:
  void add_transfer(const ChunkNeed& need, StripeJob& job, proto::Stripe& planned_stripe,
                    Plan& plan);
  /// Returns 0 without an eligible node, or if the best one is busy.
  uint32_t select_target(const proto::Stripe& stripe, const ChunkNeed& need,
                         bool& is_limited) const;

  StripeTable& table_;
  TransferLimiter& limiter_;
  const MachineExclusions& repair_exclusions_;
  const SlowDisks& slow_disks_;
  SparseSourceIndex sources_{table_};
  MachineExclusions exclusions_;
  StripeBackoffs backoffs_;
  /// Of the running transfers. A node has one at a time.
  std::set<uint32_t> target_node_ids_;
};

}  // namespace fidelis
