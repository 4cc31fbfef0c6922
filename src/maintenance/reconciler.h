#pragma once

#include <atomic>
#include <thread>

#include "base/mutex.h"
#include "catalog/node_list.h"
#include "cluster/topology.h"
#include "maintenance/attempt_collector.h"
#include "maintenance/damage_listing.h"
#include "maintenance/erasure_delays.h"
#include "maintenance/grace_suspension.h"
#include "maintenance/job_executor.h"
#include "maintenance/maintenance_config.h"
#include "maintenance/placement/repair_progress.h"

namespace fidelis {

/// The leader's loop. It feeds the catalog and the inventories to a RepairScheduler, and runs the
/// jobs that result. Each change starts a round at once. Thread-safe. The destructor cancels the
/// running jobs and waits for them.
class Reconciler {
 public:
  Reconciler(const CoordinatorContext& context, LeaderTerm term, const MaintenanceConfig& config);
  ~Reconciler();

  /// Leaves `scrub` empty. A fresh status has every change that was acknowledged before the call.
  /// Errors: kUnavailable without etcd, until a round has seen those changes, and for a while
  /// if a stripe is unreadable and InventoryPoller::check_heartbeating_nodes() fails.
  Result<proto::ClusterStatus> get_status(const proto::GetStatusRequest& request);

  /// Asks every node for its inventory. Errors: kUnavailable while one's liveness is unknown.
  Status refresh_inventories();
  /// As list_storage_obstacles().
  std::vector<std::string> list_stop_obstacles(const MachineSet& machines);
  /// As list_lost_slots(), after refresh_inventories() and with its errors. It lists no loss
  /// while InventoryPoller::check_heartbeating_nodes() fails.
  Result<proto::ListDamageResponse> list_damage(const proto::ListDamageRequest& request);

  /// Returns once a round has seen `revision` and no job is running. Errors: kUnavailable.
  Status wait_until_idle(int64_t revision, Duration timeout);

  /// Has the node's copy rebuilt, although its checksums are valid. Returns false when that is
  /// due already, or has been done after `generation`.
  bool mark_corrupt(uint32_t node_id, const ChunkKey& key, uint64_t generation);

  /// Returns the machines of `status` with a live node that is unwritable only because of an
  /// earlier failure: its latest inventory shows none.
  MachineSet list_recovering_machines(const proto::ClusterStatus& status);

  /// Serves proto::ExpediteRepairRequest.
  void expedite_repair(uint64_t attempt_id);
  void extend_erasure_interval(const proto::ExtendErasureIntervalRequest& request);

  /// RepairScheduler::count_excluded_machines() after the latest round. Does not block.
  size_t get_excluded_machine_count() const { return excluded_machine_count_; }

 private:
  bool wait_for_rounds(Duration timeout, const std::function<bool()>& condition)
      FIDELIS_REQUIRES(mutex_);
  bool wait_for_refresh() FIDELIS_REQUIRES(mutex_);
  void run_round(const std::vector<EventQueue::Event>& events);
  void apply_catalog_changes() FIDELIS_REQUIRES(mutex_);
  void apply_batch_policies() FIDELIS_REQUIRES(mutex_);
  void apply_node_changes() FIDELIS_REQUIRES(mutex_);
  void request_missing_inventories() FIDELIS_REQUIRES(mutex_);
  void start_due_work(bool is_paused) FIDELIS_REQUIRES(mutex_);
  void start_job(StripeJob job);
  void finish_job(const StripeJob& job, const JobReport& report) FIDELIS_REQUIRES(mutex_);
  void count_confirmed_jobs() FIDELIS_REQUIRES(mutex_);
  bool is_settled() const FIDELIS_REQUIRES(mutex_);

  const CoordinatorContext& context_;
  const LeaderTerm term_;
  const Duration erasure_delay_;
  EventQueue events_;
  CallGroup job_calls_;
  ChunkDeleter deleter_;
  DamageRecorder damage_recorder_;
  std::atomic<size_t> excluded_machine_count_ = 0;

  /// Held for a whole round.
  Mutex mutex_;
  ConditionVariable round_condition_;
  SnapshotPointer snapshot_ FIDELIS_GUARDED_BY(mutex_) = std::make_shared<CatalogSnapshot>();
  std::vector<NodeStatus> nodes_ FIDELIS_GUARDED_BY(mutex_);
  RepairScheduler scheduler_ FIDELIS_GUARDED_BY(mutex_);
  InventoryPoller poller_ FIDELIS_GUARDED_BY(mutex_);
  AttemptCollector collector_ FIDELIS_GUARDED_BY(mutex_);
  proto::RepairStatus repair_totals_ FIDELIS_GUARDED_BY(mutex_);
  RepairProgress repair_progress_ FIDELIS_GUARDED_BY(mutex_);
  /// Jobs whose last write has failed, until their stripe's record changes.
  std::vector<std::pair<StripeJob, JobReport>> unconfirmed_jobs_ FIDELIS_GUARDED_BY(mutex_);
  GraceSuspension grace_suspension_ FIDELIS_GUARDED_BY(mutex_);
  /// By attempt ID: until when a client awaits the acknowledgment of that committed batch.
  std::map<uint64_t, TimePoint> expedited_batches_ FIDELIS_GUARDED_BY(mutex_);
  ErasureDelays erasure_delays_ FIDELIS_GUARDED_BY(mutex_);

  NodeListWriter node_list_writer_;
  ByteBudget write_budget_;
  ThreadPool job_pool_;
  std::shared_ptr<void> catalog_subscription_;
  std::jthread thread_;
};

}  // namespace fidelis
