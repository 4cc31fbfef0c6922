#pragma once

#include "maintenance/placement/job_preemptor.h"
#include "maintenance/placement/rack_outages.h"
#include "maintenance/placement/rebalancer.h"
#include "maintenance/placement/slow_disks.h"
#include "maintenance/placement/sparse_scheduler.h"
#include "maintenance/placement/stripe_table.h"

namespace fidelis {

struct SchedulerOptions {
  TransferLimits limits;
  /// How long a stripe with a margin of 2 or more waits for an unreachable node.
  Duration grace_period = 300s;
  /// A secondary waits only this long, if that is less: a few lookups in the other layout read
  /// more than its rebuild does (journal/repair-scheduling.md).
  Duration secondary_grace_period = 10s;
  RackOutageOptions rack_outage;
  /// False balances each batch's position-major chunks by themselves. That gains nothing, and
  /// exists to measure the default (journal/placement.md).
  bool spreads_across_batches = true;

  /// A job without a transfer only deletes, so there may be more jobs than transfers.
  unsigned get_max_job_count() const {
    const uint32_t count = limits.max_transfer_count.value_or(0);
    return (count == 0 ? kMaxTransferCount : count) + 24;
  }
};

struct SchedulingPolicy {
  bool skips_grace_period = false;
  /// By attempt ID; nothing is due in a batch without an entry. Unset while no delay applies.
  std::optional<std::map<uint64_t, ErasureLimit>> erasure_limits;
  /// Plans only the repairs that an ingest's commit waits for.
  bool is_paused = false;

  bool operator==(const SchedulingPolicy&) const = default;
};

/// A chunk whose counterpart scans are reading in its place.
struct ChunkDemand {
  StripeId stripe_id;
  ChunkPosition position;
  /// Of the node that has served those reads.
  uint32_t reporter_node_id = 0;
  /// As in proto::DegradedChunk.
  uint64_t excess_bytes = 0;
};

struct JobOutcome {
  bool has_failed = false;
  std::vector<uint32_t> failed_target_node_ids;
  /// The node to which an erasure could not write, or 0.
  uint32_t unwritable_node_id = 0;
  /// The tombstones that were not applied because they name another part writer's copies.
  std::vector<proto::Tombstone> foreign_copies;
};

/// Turns the differences that a StripeTable finds into jobs: least margin first, within the
/// transfer limits, and rebalancing when nothing else is due. It does no I/O and reads no clock,
/// so a simulation can drive it. Not thread-safe.
class RepairScheduler {
 public:
  explicit RepairScheduler(SchedulerOptions options)
      : options_(options),
        table_(options.spreads_across_batches),
        limiter_(options.limits),
        rack_outages_(options.rack_outage, options.grace_period) {}

  StripeTable& get_table() { return table_; }
  const StripeTable& get_table() const { return table_; }

  /// Call it before each plan_jobs().
  void update_slow_disks(const std::set<uint32_t>& slow_node_ids, TimePoint now);

  /// Returns the jobs to start. Each must be passed to finish_job(), once the table has the last
  /// record that it wrote. The missing chunks among `demands` are built in that order and without
  /// a grace period, ahead of every stripe with a margin above kUrgentMargin.
  std::vector<StripeJob> plan_jobs(TimePoint now, SchedulingPolicy policy,
                                   std::span<const ChunkDemand> demands = {});
  void finish_job(const StripeJob& job, const JobOutcome& outcome, TimePoint now);

  /// For a scan that has needed `follow_duration` to reach a version of a stripe of that batch, and
  /// has missed it.
  void extend_erasure_interval(uint64_t attempt_id, Duration follow_duration, TimePoint now);

  /// Whether every chunk is intact on a reachable node, and nothing is running or due. A
  /// violation of the rack constraints is due only if a move can reduce it.
  bool is_settled() const;
  bool is_rebalancing() const { return rebalancer_.is_running(); }
  size_t get_job_count() const { return running_stripe_ids_.size(); }
  /// Counts the machines that accept chunks, but are excluded at the time of the last plan_jobs().
  size_t count_excluded_machines() const;
  /// Counts the stripes whose drain or erasure finds no target for a chunk.
  size_t count_blocked_stripes() const { return blocked_move_stripe_ids_.size(); }
  const TransferLimiter& get_limiter() const { return limiter_; }

 private:
  struct ErasureSeries {
    TimePoint last_end_time;
    /// Until the next erasure, under SchedulingPolicy::skips_grace_period.
    Duration expedited_interval{};
  };

  struct ExtendedInterval {
    Duration interval{};
    TimePoint expiry_time;
  };

  /// Returns zero unless a scan has extended the interval.
  Duration get_extended_interval(uint64_t attempt_id) const;

  void update_exclusions(const StripeJob& job, const JobOutcome& outcome, TimePoint now);
  void requeue_deferred_stripes(TimePoint now, bool requeues_all);
  bool has_job_capacity(TransferReason reason) const;
  void plan_queued_stripes(int max_margin, TimePoint now, std::vector<StripeJob>& jobs);
  void requeue_limited_sparse_stripes();
  NodePenalty make_slow_disk_penalty(double penalty) const;
  void plan_slow_disk_move(JobPlanner& planner, const ChunkDemand& demand);
  /// Moves the sparse chunks among `demands` that are on slow disks.
  void start_sparse_moves(const proto::Stripe& stripe, const StripeAssessment& assessment,
                          std::span<const ChunkDemand> demands, TimePoint now,
                          std::vector<StripeJob>& jobs);
  void plan_demands(std::span<const ChunkDemand> demands, int max_margin, TimePoint now,
                    std::vector<StripeJob>& jobs);
  void plan_stripe_demands(StripeId stripe_id, std::span<const ChunkDemand> demands, int max_margin,
                           TimePoint now, std::vector<StripeJob>& jobs);
  /// Returns false when the stripe stays in the queue because of the transfer limits.
  bool plan_stripe(StripePriority priority, TimePoint now, std::vector<StripeJob>& jobs);
  /// An erasure makes an omitted primary useless, so it gives that node the grace period to return,
  /// whatever the margin.
  TimePoint find_omission_time(const StripeJob& job) const;
  /// Returns when the stripe's first repair or erasure is due, or else TimePoint::max().
  TimePoint find_repair_time(const proto::Stripe& stripe, const StripeAssessment& assessment) const;
  /// The same for one need.
  TimePoint compute_repair_time(const proto::Stripe& stripe, const StripeAssessment& assessment,
                                const ChunkNeed& need) const;
  JobPreemptor::DueWork find_due_work(StripeId stripe_id, TimePoint now) const;
  /// Cancels the stripe's running job if it is preemptible, and a repair or an erasure is due.
  void preempt_sparse_job(StripeId stripe_id, TimePoint now);
  /// Returns whether it has started a job. Otherwise it may lower `retry_time`, or set
  /// `is_limited`.
  bool start_sparse_job(const proto::Stripe& stripe, const StripeAssessment& assessment,
                        TimePoint now, TimePoint& retry_time, bool& is_limited,
                        std::vector<StripeJob>& jobs);
  /// Returns whether a node has become one of `demanded_node_ids_`.
  bool update_demanded_nodes(std::span<const ChunkDemand> demands);
  /// Returns how long the secondaries and sparse chunks of an unreachable node wait for it.
  Duration get_derived_grace_period(uint32_t node_id) const;
  /// `need` must have `unreachable_since`.
  TimePoint compute_grace_end_time(const proto::Stripe& stripe, const StripeAssessment& assessment,
                                   const ChunkNeed& need) const;
  void plan_rebalancing(std::vector<StripeJob>& jobs);
  bool start_job(JobPlanner& planner, std::vector<StripeJob>& jobs);
  bool has_incomplete_stripe() const;

  const SchedulerOptions options_;
  StripeTable table_;
  TransferLimiter limiter_;
  RackOutages rack_outages_;
  SlowDisks slow_disks_;
  /// The unreachable nodes of which scans have lacked a chunk.
  std::set<uint32_t> demanded_node_ids_;
  Rebalancer rebalancer_;
  std::set<StripeId> running_stripe_ids_;
  /// Stripes that can make no progress now, by the time of their next try.
  std::set<std::pair<TimePoint, StripeId>> deferred_stripes_;
  /// Those of them with a rack violation that a pause or a backoff has deferred, or with a weak
  /// chunk that a backoff has deferred.
  std::set<StripeId> deferred_rack_stripe_ids_;
  std::set<StripeId> blocked_move_stripe_ids_;
  StripeBackoffs backoffs_;
  /// Stripes that wait only for the limits of sparse jobs. They are outside the table's queue,
  /// where they would hide all work of a lower priority.
  std::set<std::pair<TransferReason, StripeId>> limited_sparse_stripes_;
  /// Of the stripes that were erased recently.
  std::map<StripeId, ErasureSeries> erasure_series_;
  /// By attempt ID.
  std::map<uint64_t, ExtendedInterval> extended_intervals_;
  MachineExclusions exclusions_;
  SparseScheduler sparse_scheduler_{table_, limiter_, exclusions_, slow_disks_};
  /// The running sparse jobs that yield to their stripe's next repair or erasure.
  std::map<StripeId, std::stop_source> preemptible_jobs_;
  JobPreemptor preemptor_;
  uint64_t topology_version_ = 0;
  SchedulingPolicy policy_;
};

}  // namespace fidelis
