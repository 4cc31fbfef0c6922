#pragma once

#include <optional>
#include <set>

#include "maintenance/placement/job_planner.h"
#include "maintenance/placement/slow_disks.h"

namespace fidelis {

/// Decides when disks are uneven, and which chunks to move. A run passes over the stripes several
/// times, and makes those moves first that also spread scans and each layout the most. Not
/// thread-safe.
class Rebalancer {
 public:
  /// Starts a run when one is allowed and a disk is far from the mean, and ends it when those
  /// disks are near.
  void update_state(const LoadModel& load, const SlowDisks& slow_disks);
  /// Call after a change of the nodes and after a repair. It holds until the disks are next
  /// examined, so the imbalance that an ingest leaves never moves older chunks.
  void allow_next_run() { is_run_allowed_ = true; }
  bool is_running() const { return cursor_.has_value(); }

  /// The least stripe that the pass has not visited.
  StripeId get_cursor() const { return *cursor_; }
  void advance_past(StripeId stripe_id) {
    cursor_ = {stripe_id.attempt_id, stripe_id.stripe_index + 1};
  }
  void finish_pass();

  /// Adds moves from nodes above the mean to nodes below it, of which one is an outlier.
  void plan_moves(const LoadModel& load, const SlowDisks& slow_disks, JobPlanner& planner);

 private:
  std::optional<StripeId> cursor_;
  /// The nodes that the run is for. The others keep the imbalance that placement has left.
  std::set<uint32_t> outlier_node_ids_;
  size_t pass_index_ = 0;
  bool has_moved_in_pass_ = false;
  bool is_run_allowed_ = false;
};

}  // namespace fidelis
