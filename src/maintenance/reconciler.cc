#include "maintenance/reconciler.h"

#include "base/mutex.h"
#include "catalog/attempt_evidence.h"
#include "catalog/restripe_state.h"
#include "maintenance/chunk_demand.h"
#include "maintenance/cluster_placer.h"
#include "maintenance/status_report.h"
#include "maintenance/stop_check.h"

namespace fidelis {
namespace {

/// Heartbeats and timers are noticed this late at most.
constexpr Duration kIdleRoundInterval = 200ms;
/// Events accumulate between rounds, which therefore take at most a fifth of the time. A round on
/// an overloaded machine takes longer, so maintenance yields to scans and commits.
constexpr int kPauseToRoundRatio = 4;
constexpr Duration kMinRoundInterval = 2ms;
/// However many jobs run, an ingest's write to etcd queues behind this many at most.
constexpr size_t kMaxConcurrentWriteCount = 6;
constexpr Duration kRefreshTimeout = 2s;
constexpr Duration kSettleTimeout = 1s;
/// Spans the gap between two requests of a `wait` command.
constexpr Duration kGraceSuspensionTime = kRefreshTimeout + 2 * kSettleTimeout;
/// A coordinator that reaches more machines has replaced the leader by then.
constexpr Duration kLeaderReplacementDuration = 25s;
/// Spans the gap between two tries of a commit.
constexpr Duration kExpeditedRepairDuration = 15s;

/// Format 2 of position-major chunks joins the extents of the fields other than GT.
bool gains_from_shared_extent(const proto::Manifest& manifest) {
  return std::ranges::count_if(manifest.format_keys(), [](const proto::KeyDefinition& key) {
           return key.is_position_major() && key.name() != "GT";
         }) > 1;
}

proto::StripeRange get_maintained_stripes(const proto::BatchRecord& record) {
  if (record.has_current_stripes()) return record.current_stripes();
  proto::StripeRange range;
  range.set_end_stripe_index(
      record.has_restripe() ? record.restripe().stripes().first_stripe_index() : UINT32_MAX);
  return range;
}

}  // namespace

Reconciler::Reconciler(const CoordinatorContext& context, LeaderTerm term,
                       const MaintenanceConfig& config)
    : context_(context),
      term_(term),
      erasure_delay_(config.erasure_delay),
      job_calls_(context.session.get_rpc_client()),
      deleter_(
          job_calls_,
          [&context](uint32_t node_id) {
            return find_registered_address(*context.catalog.get_snapshot(), node_id);
          },
          [&context](const proto::BatchRecord& record) {
            return AttemptEvidence(context, record.attempt_id()).confirm_record(record);
          }),
      damage_recorder_(context.catalog, term),
      scheduler_(config.scheduler),
      poller_(context.session.get_rpc_client(), events_, scheduler_.get_table(), damage_recorder_),
      collector_(context, deleter_, events_, scheduler_.get_table(), poller_),
      grace_suspension_(kGraceSuspensionTime),
      node_list_writer_(context.registry, context.session.get_rpc_client()),
      write_budget_(kMaxConcurrentWriteCount),
      job_pool_(config.scheduler.get_max_job_count()),
      catalog_subscription_(
          context.catalog.add_listener([this](const SnapshotPointer&) { events_.post_event(); })),
      thread_([this](const std::stop_token& stop_token) {
        for (run_round({}); !stop_token.stop_requested();) {
          const std::vector<EventQueue::Event> events = events_.take_events(kIdleRoundInterval);
          const TimePoint start = Clock::now();
          run_round(events);
          std::this_thread::sleep_for(std::clamp(kPauseToRoundRatio * (Clock::now() - start),
                                                 kMinRoundInterval, kIdleRoundInterval));
        }
      }) {}

Reconciler::~Reconciler() {
  thread_.request_stop();
  events_.post_event();
  job_calls_.cancel_calls();
}

Result<proto::ClusterStatus> Reconciler::get_status(const proto::GetStatusRequest& request) {
  // While the etcd member restarts, the snapshot is empty and has revision 0.
  int64_t min_revision = term_.revision;
  if (request.is_fresh()) {
    const SnapshotPointer snapshot = FIDELIS_TRY(context_.catalog.synchronize_snapshot());
    min_revision = snapshot->get_revision();
    if (snapshot->get_mod_revision(kMaintenanceLeaderKey) != term_.revision) {
      return make_error(ErrorCode::kUnavailable, "the maintenance leader has changed");
    }
  }
  MutexLock lock(mutex_);
  if (request.shortens_delays()) grace_suspension_.record_request(request, Clock::now());
  bool is_refreshed = poller_.get_completed_refresh() != 0;
  if (request.is_fresh() || !is_refreshed) is_refreshed = wait_for_refresh();
  if (poller_.get_completed_refresh() == 0) {
    return make_error(ErrorCode::kUnavailable, "the maintenance leader is reading the inventories");
  }
  if (request.waits_until_settled() && is_refreshed &&
      round_condition_.wait_for(mutex_, kSettleTimeout,
                                [&]() FIDELIS_REQUIRES(mutex_) { return is_settled(); })) {
    if (request.shortens_delays()) grace_suspension_.record_settled_response(request);
  }
  if (snapshot_->get_revision() < min_revision) {
    return make_error(ErrorCode::kUnavailable,
                      "the maintenance leader is behind: revision={}, expected at least {}",
                      snapshot_->get_revision(), min_revision);
  }

  proto::ClusterStatus status;
  status.set_leader_address(context_.config.advertise_address);
  if (is_refreshed && is_settled()) {
    const std::set<std::string> machines =
        list_erasure_blocking_machines(*snapshot_, scheduler_.get_table(), collector_);
    status.mutable_erasure_blocking_machines()->Assign(machines.begin(), machines.end());
    status.set_is_settled(machines.empty());
  }
  if (!request.waits_until_settled() && scheduler_.get_table().get_margin_counts().contains(-1)) {
    FIDELIS_TRY(poller_.check_heartbeating_nodes(nodes_, kLeaderReplacementDuration));
  }
  *status.mutable_repair() = repair_totals_;
  describe_cluster(*snapshot_, nodes_, scheduler_, status);
  describe_progress(repair_progress_, status);
  *status.mutable_erasure() = describe_erasure(*snapshot_, scheduler_.get_table(), collector_,
                                               context_.registry.list_displaced_nodes());
  const int64_t revision = snapshot_->get_revision();
  lock.unlock();
  if (request.is_fresh()) damage_recorder_.store_updates();
  // A scan that follows a fresh status must find the chunks that it reports.
  if (request.is_fresh()) FIDELIS_TRY(context_.quorum.confirm_revision(revision));
  return status;
}

bool Reconciler::wait_for_refresh() {
  const uint64_t refresh = poller_.request_refresh();
  events_.post_event();
  return wait_for_rounds(kRefreshTimeout, [&]() FIDELIS_REQUIRES(mutex_) {
    return poller_.get_completed_refresh() >= refresh;
  });
}

Status Reconciler::refresh_inventories() {
  const MutexLock lock(mutex_);
  if (wait_for_refresh()) return {};
  return make_error(ErrorCode::kUnavailable, "a node has yet to answer or to count as down");
}

std::vector<std::string> Reconciler::list_stop_obstacles(const MachineSet& machines) {
  const MutexLock lock(mutex_);
  return list_storage_obstacles(machines, *snapshot_, scheduler_.get_table());
}

Result<proto::ListDamageResponse> Reconciler::list_damage(const proto::ListDamageRequest& request) {
  MutexLock lock(mutex_);
  const SnapshotPointer earlier_snapshot = snapshot_;
  lock.unlock();
  FIDELIS_TRY(refresh_inventories());
  const MutexLock listing_lock(mutex_);
  proto::ListDamageResponse response =
      list_lost_slots(*earlier_snapshot, *snapshot_, scheduler_.get_table(), request);
  if (!response.slots().empty())
    FIDELIS_TRY(poller_.check_heartbeating_nodes(nodes_, Duration::max()));
  return response;
}

bool Reconciler::is_settled() const {
  const auto holds_erasure = [](const auto& entry) {
    return has_unerased_restripe(entry.second->record);
  };
  return scheduler_.is_settled() && !collector_.has_due_deletion() &&
         std::ranges::none_of(snapshot_->get_batches(), holds_erasure) &&
         (!poller_.has_undecided_retirement() || find_withdrawal_revision(*snapshot_) == 0);
}

bool Reconciler::wait_for_rounds(Duration timeout, const std::function<bool()>& condition) {
  // In steps, so that a stall of this process uses up one step and not the whole timeout.
  for (Duration remainder = timeout; remainder > Duration::zero();
       remainder -= kIdleRoundInterval) {
    if (round_condition_.wait_for(mutex_, kIdleRoundInterval, condition)) return true;
  }
  return false;
}

Status Reconciler::wait_until_idle(int64_t revision, Duration timeout) {
  const MutexLock lock(mutex_);
  if (round_condition_.wait_for(mutex_, timeout, [&]() FIDELIS_REQUIRES(mutex_) {
        return snapshot_->get_revision() >= revision && scheduler_.get_job_count() == 0;
      })) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable, "maintenance jobs are still running: job_count={}",
                    scheduler_.get_job_count());
}

bool Reconciler::mark_corrupt(uint32_t node_id, const ChunkKey& key, uint64_t generation) {
  const MutexLock lock(mutex_);
  events_.post_event();
  return scheduler_.get_table().mark_corrupt(node_id, key, generation);
}

MachineSet Reconciler::list_recovering_machines(const proto::ClusterStatus& status) {
  const MutexLock lock(mutex_);
  MachineSet machines;
  for (const proto::MachineStatus& machine : status.machines()) {
    for (const proto::NodeStatus& node : machine.nodes()) {
      if (node.is_live() && !node.is_writable() && !poller_.refuses_writes(node.node_id()))
        machines.insert(machine.name());
    }
  }
  return machines;
}

void Reconciler::extend_erasure_interval(const proto::ExtendErasureIntervalRequest& request) {
  const MutexLock lock(mutex_);
  scheduler_.extend_erasure_interval(
      request.attempt_id(), std::chrono::milliseconds(request.follow_milliseconds()), Clock::now());
}

void Reconciler::expedite_repair(uint64_t attempt_id) {
  const MutexLock lock(mutex_);
  expedited_batches_[attempt_id] = Clock::now() + kExpeditedRepairDuration;
  apply_batch_policies();
  events_.post_event();
}

void Reconciler::run_round(const std::vector<EventQueue::Event>& events) {
  const MutexLock lock(mutex_);
  // The snapshot is taken after the events, so it has the records that finished jobs wrote.
  apply_catalog_changes();
  if (std::erase_if(expedited_batches_,
                    [](const auto& entry) { return entry.second < Clock::now(); }) != 0) {
    apply_batch_policies();
  }
  const proto::MaintenanceSettings settings = parse_maintenance_settings(*snapshot_);
  apply_node_changes();
  for (const EventQueue::Event& event : events) event();
  count_confirmed_jobs();
  scheduler_.get_table().assess_changes();
  collector_.update_remainders(poller_.take_changed_node_ids());

  const bool is_leader = snapshot_->get_mod_revision(kMaintenanceLeaderKey) == term_.revision;
  // Before every node has been asked once, most would look unavailable as targets.
  if (is_leader && poller_.get_completed_refresh() != 0) {
    start_due_work(settings.is_paused() || poller_.has_common_disk_stall());
  }
  const Totals& totals = scheduler_.get_table().get_totals();
  repair_progress_.record_sample(Clock::now(),
                                 totals[Total::kMissingBytes] + totals[Total::kLaggingBytes],
                                 scheduler_.get_limiter().get_transfer_count() != 0);
  excluded_machine_count_ = scheduler_.count_excluded_machines();
  request_missing_inventories();
  const uint64_t completed_refresh = poller_.get_completed_refresh();
  poller_.poll_nodes(nodes_, snapshot_->get_revision(),
                     find_erasure_revision(*snapshot_, scheduler_.get_table()));
  if (poller_.get_completed_refresh() != completed_refresh) events_.post_event();
  round_condition_.notify_all();
}

void Reconciler::apply_catalog_changes() {
  const SnapshotPointer previous = std::exchange(snapshot_, context_.catalog.get_snapshot());
  if (previous == snapshot_) return;
  erasure_delays_.add_withdrawals(*snapshot_, Clock::now() + erasure_delay_);
  collector_.update_attempts(*snapshot_, erasure_delay_);
  StripeTable& table = scheduler_.get_table();
  apply_batch_policies();
  visit_stripe_changes(*previous, *snapshot_, [&](const auto* before, const auto* after) {
    if (after == nullptr) return table.remove_stripe(get_stripe_id(before->parse_stripe()));
    table.update_stripe({after->serialized_stripe, after->mod_revision});
  });
}

void Reconciler::apply_batch_policies() {
  for (const auto& [attempt_id, batch] : snapshot_->get_batches()) {
    const proto::StripeRange stripes = get_maintained_stripes(batch->record);
    scheduler_.get_table().update_batch(
        attempt_id,
        {.is_committed = batch->is_committed() && !expedited_batches_.contains(attempt_id),
         .withdrawn_sample_count =
             static_cast<uint32_t>(batch->record.withdrawn_sample_indexes_size()),
         .erased_info_key_count = static_cast<uint32_t>(batch->record.erased_info_keys_size()),
         .keeps_foreign_copies = batch->is_ingesting(),
         .sparse_layout =
             batch->is_committed() ? SparseLayout::choose_layout(*batch->manifest) : SparseLayout(),
         .upgrades_chunks = batch->is_committed() && gains_from_shared_extent(*batch->manifest),
         .first_stripe_index = stripes.first_stripe_index(),
         .end_stripe_index = stripes.end_stripe_index()});
  }
}

void Reconciler::apply_node_changes() {
  nodes_ = context_.registry.list_nodes();
  scheduler_.get_table().update_nodes(make_placement_nodes(nodes_, *snapshot_));
}

void Reconciler::request_missing_inventories() {
  const StripeTable& table = scheduler_.get_table();
  for (const uint32_t node_id : table.list_unconfirmed_nodes())
    poller_.request_revision(node_id, snapshot_->get_revision());
  if (table.get_totals()[Total::kUnerasedStripeCount] != 0) return;
  const int64_t erasure_revision = find_erasure_revision(*snapshot_, table);
  for (const auto& [node_id, inventory] : table.get_inventories().get_nodes()) {
    poller_.request_revision(node_id, erasure_revision);
  }
}

void Reconciler::start_due_work(bool is_paused) {
  const TimePoint now = Clock::now();
  const bool is_awaited = !is_paused && grace_suspension_.is_active(now);
  const SchedulingPolicy policy{
      .skips_grace_period = is_awaited,
      .erasure_limits =
          is_awaited ? std::nullopt : std::optional(erasure_delays_.update_limits(now)),
      .is_paused = is_paused};
  scheduler_.update_slow_disks(list_slow_nodes(nodes_), now);
  std::vector<ChunkDemand> demands;
  for (const ChunkDemand& demand : list_chunk_demands(nodes_)) {
    if (check_demanded_nodes(scheduler_.get_table(), demand, poller_)) demands.push_back(demand);
  }
  for (StripeJob& job : scheduler_.plan_jobs(now, policy, demands)) start_job(std::move(job));
  if (!is_paused) collector_.start_deletions(*snapshot_, /*skips_erasure_delay=*/is_awaited);
}

void Reconciler::start_job(StripeJob job) {
  job_pool_.submit_task([this, job = std::make_shared<const StripeJob>(std::move(job))] {
    events_.post_event(
        [this, job,
         report = execute_job(context_, term_, job_calls_, deleter_, write_budget_, *job)]()
            FIDELIS_REQUIRES(mutex_) { finish_job(*job, report); });
  });
}

void Reconciler::count_confirmed_jobs() {
  std::erase_if(unconfirmed_jobs_, [&](const auto& entry) FIDELIS_REQUIRES(mutex_) {
    const auto& [job, report] = entry;
    const StoredStripe& write = *report.unconfirmed_write;
    // While the etcd member restarts, the snapshot is empty.
    if (snapshot_->get_revision() <= write.mod_revision) return false;
    const Batch* batch = snapshot_->find_batch(job.stripe.attempt_id());
    const StoredStripe* stored = batch ? batch->find_stripe(job.stripe.stripe_index()) : nullptr;
    if (stored == nullptr) return true;
    if (stored->mod_revision == write.mod_revision) return false;
    if (stored->serialized_stripe == write.serialized_stripe) {
      add_job_report(job, report, repair_totals_);
    }
    return true;
  });
}

void Reconciler::finish_job(const StripeJob& job, const JobReport& report) {
  scheduler_.finish_job(job, report.outcome, Clock::now());
  repair_totals_.set_failed_transfer_count(repair_totals_.failed_transfer_count() +
                                           report.outcome.failed_target_node_ids.size());
  if (!report.unconfirmed_write) {
    add_job_report(job, report, repair_totals_);
  } else if (!report.published_transfers.empty() || report.deleted_chunk_count != 0) {
    unconfirmed_jobs_.emplace_back(job, report);
  }
  if (!report.outcome.has_failed) return;
  // A failure is often the first sign of a dead node, seconds before its heartbeat is missed.
  for (const Transfer& transfer : job.transfers) {
    poller_.request_poll(transfer.target_node_id);
    poller_.request_poll(transfer.source_node_id);
  }
  for (const uint32_t node_id : report.outcome.failed_target_node_ids)
    poller_.request_poll(node_id);
  for (const proto::Tombstone& tombstone : job.tombstones)
    poller_.request_poll(tombstone.node_id());
}

}  // namespace fidelis
