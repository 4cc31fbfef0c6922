#include "maintenance/placement/repair_scheduler.h"

#include <algorithm>
#include <limits>

namespace fidelis {
namespace {

constexpr int kAnyMargin = std::numeric_limits<int>::max();
/// These bound the time of one plan_jobs() call.
constexpr size_t kMaxLimitedStripeCount = 64;
constexpr size_t kMaxRebalancedStripeCount = 1024;

/// Jobs without a transfer, which only delete.
constexpr size_t kMaxDeletionJobCount = 64;

/// A distant client needs several round trips to follow a stripe to its new version, so a series of
/// withdrawals must leave each version in place for longer.
constexpr Duration kMinErasureInterval = 5s;
/// While `wait` runs, the interval starts at this, and doubles with each erasure of a series.
constexpr Duration kFirstExpeditedErasureInterval = kMinErasureInterval / 16;
/// A stripe's series ends after this long without an erasure.
constexpr Duration kErasureSeriesTimeout = 2 * kMinErasureInterval;
/// A scan may request a version late in its interval, and has further stripes to follow.
constexpr int kFollowDurationFactor = 5;
constexpr Duration kMaxErasureInterval = 60s;
/// For a sparse slot whose tiles, which are in other stripes, await an erasure or a repair.
constexpr Duration kSparseSourceRetryInterval = 2s;
constexpr Duration kExpeditedSparseSourceRetryInterval = 200ms;
/// For a stripe without a source or a target; a change of the nodes ends the wait early.
constexpr Duration kBlockedRetryInterval = 30s;
/// Scans that lack one chunk of a node will soon lack the others. A restart of its process is
/// about this short.
constexpr Duration kDemandedGracePeriod = 1s;

/// A build reads and writes the chunk once. It competes with scans once they have wasted a quarter
/// of that, so rare reads of a large chunk do not slow the other users.
bool justifies_priority(const ChunkDemand& demand, const proto::Stripe& stripe) {
  return 2 * demand.excess_bytes >=
         get_chunk(stripe, demand.position.slot_index, false).size_bytes();
}

/// Whether `need` is of a primary whose slot every scan must decode from parity.
bool lacks_both_chunks(const proto::Stripe& stripe, const StripeAssessment& assessment,
                       const ChunkNeed& need) {
  const auto is_lost = [&](const ChunkNeed& other) {
    return other.position.slot_index == need.position.slot_index &&
           other.reason == TransferReason::kRepair;
  };
  return !need.position.is_secondary && has_complete_secondary(get_slot(stripe, need.position)) &&
         std::ranges::count_if(assessment.needs, is_lost) == 2;
}

void keep_commit_repairs(StripeAssessment& assessment) {
  std::erase_if(assessment.needs, [](const ChunkNeed& need) { return !need.blocks_commit; });
  assessment.sparse_needs.clear();
  assessment.tombstones.clear();
  assessment.surplus_copies.clear();
  assessment.totals[Total::kUnerasedStripeCount] = 0;
}

ErasureLimit get_erasure_limit(const SchedulingPolicy& policy, uint64_t attempt_id) {
  if (!policy.erasure_limits) return {};
  const auto limit = policy.erasure_limits->find(attempt_id);
  return limit == policy.erasure_limits->end() ? ErasureLimit{0, 0} : limit->second;
}

bool has_due_erasure(const proto::Stripe& stripe, ErasureLimit limit) {
  // An earlier release's erasure is repeated.
  const uint32_t erased_count = stripe.has_redacted_fields() ? stripe.erased_sample_count() : 0;
  return erased_count < limit.sample_count || stripe.erased_info_key_count() < limit.info_key_count;
}

}  // namespace

std::vector<StripeJob> RepairScheduler::plan_jobs(TimePoint now, SchedulingPolicy policy,
                                                  std::span<const ChunkDemand> demands) {
  table_.assess_changes();
  const uint64_t topology_version = table_.get_topology_version();
  const bool has_new_topology =
      std::exchange(topology_version_, topology_version) != topology_version;
  const bool has_new_policy = std::exchange(policy_, policy) != policy;
  if (has_new_topology) rebalancer_.allow_next_run();
  exclusions_.set_time(now);
  limiter_.set_node_count(table_.get_nodes().size());
  rack_outages_.update_state(table_.get_load(), table_.get_inventories(), now);
  const bool has_new_demand = update_demanded_nodes(demands);
  requeue_deferred_stripes(now, has_new_topology || has_new_policy || has_new_demand);

  std::vector<StripeJob> jobs;
  if (!policy.is_paused && !demands.empty()) {
    plan_queued_stripes(kUrgentMargin - 1, now, jobs);
    plan_demands(demands, kUrgentMargin, now, jobs);
    plan_queued_stripes(kUrgentMargin, now, jobs);
    plan_demands(demands, kAnyMargin, now, jobs);
  }
  plan_queued_stripes(kAnyMargin, now, jobs);
  if (!policy.is_paused) {
    std::vector<ChunkDemand> moves;
    for (const ChunkKey& key : slow_disks_.take_evacuated_chunks(table_.get_inventories()))
      moves.push_back({{key.attempt_id, key.stripe_index}, {key.slot_index, key.is_secondary}});
    plan_demands(moves, kAnyMargin, now, jobs);
  }
  if (!policy.is_paused && !has_incomplete_stripe()) plan_rebalancing(jobs);

  for (StripeJob& job : jobs) {
    if (job.transfers.empty() || job.is_sparse()) continue;
    preemptor_.start_job(job, find_due_work(get_stripe_id(job.stripe), now), slow_disks_, now);
  }
  preemptor_.preempt_jobs([&](StripeId stripe_id) { return find_due_work(stripe_id, now); },
                          slow_disks_, now);
  return jobs;
}

bool RepairScheduler::update_demanded_nodes(std::span<const ChunkDemand> demands) {
  const auto is_unreachable = [this](uint32_t node_id) {
    const NodeInventory* const inventory = table_.get_inventories().find_node(node_id);
    return inventory != nullptr && inventory->unreachable_since;
  };
  std::erase_if(demanded_node_ids_, std::not_fn(is_unreachable));
  const size_t node_count = demanded_node_ids_.size();
  for (const ChunkDemand& demand : demands) {
    const StripeRecord* const record = table_.find_record(demand.stripe_id);
    if (record == nullptr) continue;
    const proto::Stripe stripe = record->parse_stripe();
    if (demand.position.slot_index >= get_slot_count(stripe)) continue;
    const uint32_t node_id = get_chunk(stripe, demand.position).node_id();
    if (is_unreachable(node_id)) demanded_node_ids_.insert(node_id);
  }
  return demanded_node_ids_.size() > node_count;
}

Duration RepairScheduler::get_derived_grace_period(uint32_t node_id) const {
  const Duration period = std::min(options_.grace_period, options_.secondary_grace_period);
  return demanded_node_ids_.contains(node_id) ? std::min(period, kDemandedGracePeriod) : period;
}

void RepairScheduler::update_slow_disks(const std::set<uint32_t>& slow_node_ids, TimePoint now) {
  if (slow_disks_.update_nodes(slow_node_ids, now)) rebalancer_.allow_next_run();
}

NodePenalty RepairScheduler::make_slow_disk_penalty(double penalty) const {
  return [this, penalty](const NodeLoad& node) {
    return slow_disks_.is_slow(node.node_id) ? penalty : 0;
  };
}

void RepairScheduler::plan_slow_disk_move(JobPlanner& planner, const ChunkDemand& demand) {
  const ChunkPosition position = demand.position;
  const StripeJob& job = planner.get_job();
  if (!position.is_secondary || position.slot_index >= get_data_slot_count(job.stripe)) return;
  const uint32_t node_id = get_chunk(job.stripe, position).node_id();
  if (!slow_disks_.is_slow(node_id)) return;
  const uint32_t primary_node_id =
      get_chunk(job.readable_stripe, position.get_counterpart()).node_id();
  // The repair of that primary goes first.
  if (primary_node_id == 0) return;
  const size_t transfer_count = job.transfers.size();
  planner.add_slow_disk_move({.position = position,
                              .reason = TransferReason::kSlowDisk,
                              .is_demanded = justifies_priority(demand, job.stripe)},
                             !slow_disks_.is_slow(primary_node_id),
                             make_slow_disk_penalty(kExcludedPenalty));
  if (job.transfers.size() > transfer_count) slow_disks_.record_move(node_id);
}

void RepairScheduler::finish_job(const StripeJob& job, const JobOutcome& outcome, TimePoint now) {
  const StripeId stripe_id = get_stripe_id(job.stripe);
  for (const Transfer& transfer : job.transfers) {
    limiter_.remove_transfer(transfer);
    if (transfer.reason == TransferReason::kRepair || transfer.reason == TransferReason::kDrain ||
        transfer.reason == TransferReason::kRack) {
      rebalancer_.allow_next_run();
    }
  }
  running_stripe_ids_.erase(stripe_id);
  preemptor_.finish_job(stripe_id);
  table_.release_load(stripe_id);
  table_.requeue_stripe(stripe_id);
  for (const proto::Tombstone& tombstone : outcome.foreign_copies) {
    table_.mark_foreign_copy(stripe_id, tombstone);
  }
  if (job.is_sparse()) {
    preemptible_jobs_.erase(stripe_id);
    return sparse_scheduler_.finish_job(job, outcome.has_failed, outcome.failed_target_node_ids,
                                        now);
  }
  update_exclusions(job, outcome, now);
  backoffs_.record_job(stripe_id, outcome.has_failed, now);
  if (!outcome.has_failed && !job.stop_source.stop_requested() &&
      std::ranges::count(job.transfers, TransferReason::kErasure, &Transfer::reason) > 0) {
    ErasureSeries& series = erasure_series_[stripe_id];
    series = {now, std::clamp(2 * series.expedited_interval, kFirstExpeditedErasureInterval,
                              kMinErasureInterval)};
  }
}

void RepairScheduler::extend_erasure_interval(uint64_t attempt_id, Duration follow_duration,
                                              TimePoint now) {
  const Duration interval = std::min(kFollowDurationFactor * follow_duration, kMaxErasureInterval);
  ExtendedInterval& extended = extended_intervals_[attempt_id];
  extended = {std::max(extended.interval, interval),
              std::max(extended.expiry_time, now + 2 * interval)};
}

Duration RepairScheduler::get_extended_interval(uint64_t attempt_id) const {
  const auto found = extended_intervals_.find(attempt_id);
  return found != extended_intervals_.end() ? found->second.interval : Duration::zero();
}

void RepairScheduler::update_exclusions(const StripeJob& job, const JobOutcome& outcome,
                                        TimePoint now) {
  const auto get_machine_index = [&](uint32_t node_id) {
    return table_.get_load().get_node(node_id).machine_index;
  };
  for (const Transfer& transfer : job.transfers) {
    if (!outcome.has_failed) exclusions_.record_success(get_machine_index(transfer.target_node_id));
  }
  for (const uint32_t node_id : outcome.failed_target_node_ids) {
    exclusions_.record_failure(get_machine_index(node_id), /*is_unwritable=*/false, now);
  }
  if (outcome.unwritable_node_id == 0) return;
  exclusions_.record_failure(get_machine_index(outcome.unwritable_node_id), /*is_unwritable=*/true,
                             now);
}

size_t RepairScheduler::count_excluded_machines() const {
  std::set<uint32_t> machine_indexes;
  for (const NodeLoad& node : table_.get_load().get_nodes()) {
    if (node.accepts_chunks && exclusions_.get_failure_count(node.machine_index) != 0) {
      machine_indexes.insert(node.machine_index);
    }
  }
  return machine_indexes.size();
}

bool RepairScheduler::is_settled() const {
  const Totals& totals = table_.get_totals();
  return !has_incomplete_stripe() && totals[Total::kUnerasedStripeCount] == 0 &&
         totals[Total::kDueTombstoneCount] == 0 && table_.get_queue().empty() &&
         running_stripe_ids_.empty() && table_.list_unconfirmed_nodes().empty() &&
         deferred_rack_stripe_ids_.empty() && limited_sparse_stripes_.empty() &&
         !rebalancer_.is_running();
}

void RepairScheduler::requeue_deferred_stripes(TimePoint now, bool requeues_all) {
  while (!deferred_stripes_.empty() && (requeues_all || deferred_stripes_.begin()->first <= now)) {
    const StripeId stripe_id = deferred_stripes_.extract(deferred_stripes_.begin()).value().second;
    table_.requeue_stripe(stripe_id);
    deferred_rack_stripe_ids_.erase(stripe_id);
  }
  if (requeues_all) {
    // They are planned again, which a long queue can delay until the end of a drain.
    blocked_move_stripe_ids_.clear();
    backoffs_ = {};
    sparse_scheduler_.clear_backoffs();
  }
  requeue_limited_sparse_stripes();
  std::erase_if(extended_intervals_,
                [&](const auto& entry) { return entry.second.expiry_time <= now; });
  std::erase_if(erasure_series_, [&](const auto& entry) {
    return now - entry.second.last_end_time >=
           std::max(kErasureSeriesTimeout, get_extended_interval(entry.first.attempt_id));
  });
  table_.assess_changes();
  std::erase_if(blocked_move_stripe_ids_,
                [&](StripeId stripe_id) { return !table_.awaits_drain_or_erasure(stripe_id); });
}

void RepairScheduler::requeue_limited_sparse_stripes() {
  auto& stripes = limited_sparse_stripes_;
  for (size_t count = 0; count < kMaxLimitedStripeCount && !stripes.empty() &&
                         sparse_scheduler_.has_build_capacity(stripes.begin()->first);
       ++count) {
    table_.requeue_stripe(stripes.extract(stripes.begin()).value().second);
  }
}

bool RepairScheduler::has_job_capacity(TransferReason reason) const {
  return get_job_count() < options_.get_max_job_count() && !limiter_.is_cluster_busy(reason) &&
         (reason == TransferReason::kRepair ||
          get_job_count() < limiter_.get_transfer_count() + kMaxDeletionJobCount);
}

void RepairScheduler::plan_queued_stripes(int max_margin, TimePoint now,
                                          std::vector<StripeJob>& jobs) {
  size_t limited_count = 0;
  const std::set<StripePriority>& queue = table_.get_queue();
  for (auto next = queue.begin(); next != queue.end() && next->margin <= max_margin &&
                                  limited_count < kMaxLimitedStripeCount;) {
    if (!has_job_capacity(next->reason)) {
      // The repairs of the next margin may have a limit of their own.
      next = queue.lower_bound({.margin = next->margin + 1});
    } else if (!plan_stripe(*next++, now, jobs)) {
      ++limited_count;
    }
  }
}

void RepairScheduler::plan_demands(std::span<const ChunkDemand> demands, int max_margin,
                                   TimePoint now, std::vector<StripeJob>& jobs) {
  // A stripe has one job at a time, so that job takes all of its demands.
  std::map<StripeId, std::vector<ChunkDemand>> stripe_demands;
  for (const ChunkDemand& demand : demands) stripe_demands[demand.stripe_id].push_back(demand);
  for (const ChunkDemand& demand : demands) {
    if (const auto entry = stripe_demands.extract(demand.stripe_id))
      plan_stripe_demands(entry.key(), entry.mapped(), max_margin, now, jobs);
  }
}

void RepairScheduler::plan_stripe_demands(StripeId stripe_id, std::span<const ChunkDemand> demands,
                                          int max_margin, TimePoint now,
                                          std::vector<StripeJob>& jobs) {
  const StripeRecord* const record = table_.find_record(stripe_id);
  const auto sparse_job = preemptible_jobs_.find(stripe_id);
  if (record == nullptr || !has_job_capacity(TransferReason::kRepair) ||
      (running_stripe_ids_.contains(stripe_id) && sparse_job == preemptible_jobs_.end()) ||
      backoffs_.get_end_time(stripe_id) > now) {
    return;
  }
  const proto::Stripe stripe = record->parse_stripe();
  const StripeAssessment assessment = table_.assess_record(stripe, record->revision);
  if (assessment.margin > max_margin || !assessment.unconfirmed_node_ids.empty()) return;
  JobPlanner planner(stripe, record->revision, assessment, table_.get_mutable_load(), limiter_,
                     exclusions_);
  for (const ChunkDemand& demand : demands) {
    const ChunkPosition position = demand.position;
    if (!assessment.substitute_node_ids.contains(position)) {
      if (sparse_job == preemptible_jobs_.end()) plan_slow_disk_move(planner, demand);
      continue;
    }
    const uint32_t node_id = get_chunk(stripe, position).node_id();
    const uint64_t size_bytes = get_chunk(stripe, position).size_bytes();
    const bool is_decoded = assessment.substitute_node_ids.contains(position.get_counterpart());
    if (!is_decoded && !rack_outages_.allows_demand(node_id, size_bytes, now)) continue;
    ChunkNeed need = *std::ranges::find(assessment.needs, position, &ChunkNeed::position);
    need.is_demanded =
        justifies_priority(demand, stripe) || lacks_both_chunks(stripe, assessment, need);
    if (sparse_job != preemptible_jobs_.end()) {
      if (need.reason == TransferReason::kRepair) sparse_job->second.request_stop();
      continue;
    }
    const size_t transfer_count = planner.get_job().transfers.size();
    planner.add_transfer(need, make_slow_disk_penalty(kFallbackPenalty));
    if (planner.get_job().transfers.size() > transfer_count)
      rack_outages_.record_demand(node_id, size_bytes);
  }
  if (!planner.get_job().transfers.empty()) {
    start_job(planner, jobs);
  } else if (sparse_job == preemptible_jobs_.end()) {
    start_sparse_moves(stripe, assessment, demands, now, jobs);
  }
}

void RepairScheduler::start_sparse_moves(const proto::Stripe& stripe,
                                         const StripeAssessment& assessment,
                                         std::span<const ChunkDemand> demands, TimePoint now,
                                         std::vector<StripeJob>& jobs) {
  const StripeId stripe_id = get_stripe_id(stripe);
  if (assessment.needs_erasure() || !assessment.sparse_needs.empty() ||
      sparse_scheduler_.get_backoff_end_time(stripe_id) > now)
    return;
  std::map<uint32_t, ChunkNeed> needs_by_slot;
  for (const ChunkDemand& demand : demands) {
    const ChunkPosition position = demand.position;
    if (position.is_sparse() && find_sparse_slot(stripe, position.slot_index) != nullptr &&
        slow_disks_.is_slow(get_chunk(stripe, position).node_id()))
      needs_by_slot[position.slot_index] = {position, TransferReason::kSlowDisk};
  }
  if (needs_by_slot.empty()) return;
  std::vector<ChunkNeed> needs;
  needs.reserve(needs_by_slot.size());
  for (const auto& [slot_index, need] : needs_by_slot) needs.push_back(need);
  SparseScheduler::Plan plan = sparse_scheduler_.plan_job(
      stripe, table_.find_record(stripe_id)->revision, assessment, needs, now);
  if (!plan.job) return;
  running_stripe_ids_.insert(stripe_id);
  plan.job->stop_source = preemptible_jobs_[stripe_id];
  jobs.push_back(std::move(*plan.job));
}

bool RepairScheduler::plan_stripe(StripePriority priority, TimePoint now,
                                  std::vector<StripeJob>& jobs) {
  const StripeId stripe_id = priority.stripe_id;
  const auto defer_stripe = [&](TimePoint retry_time) {
    table_.dequeue_stripe(priority);
    deferred_stripes_.emplace(retry_time, stripe_id);
    return true;
  };
  if (running_stripe_ids_.contains(stripe_id)) {
    table_.dequeue_stripe(priority);
    preempt_sparse_job(stripe_id, now);
    return true;
  }
  const auto defer_unplanned_stripe = [&](TimePoint retry_time) {
    if (table_.has_rack_violation(stripe_id)) deferred_rack_stripe_ids_.insert(stripe_id);
    return defer_stripe(retry_time);
  };
  if (const TimePoint end_time = backoffs_.get_end_time(stripe_id); end_time > now) {
    if (table_.has_weak_chunk(stripe_id)) deferred_rack_stripe_ids_.insert(stripe_id);
    return defer_unplanned_stripe(end_time);
  }

  const StripeRecord& record = *table_.find_record(stripe_id);
  proto::Stripe stripe = record.parse_stripe();
  StripeAssessment assessment = table_.assess_record(stripe, record.revision);
  if (policy_.is_paused) {
    keep_commit_repairs(assessment);
    // The end of the pause changes the policy, which requeues the stripe.
    if (!assessment.has_work()) return defer_unplanned_stripe(TimePoint::max());
  }
  const ErasureLimit erasure_limit = get_erasure_limit(policy_, stripe_id.attempt_id);
  bool starts_erasure =
      assessment.needs_erasure() && !policy_.is_paused && has_due_erasure(stripe, erasure_limit);
  JobPlanner planner(std::move(stripe), record.revision, assessment, table_.get_mutable_load(),
                     limiter_, exclusions_);
  TimePoint retry_time = now + kBlockedRetryInterval;
  if (const auto found = erasure_series_.find(stripe_id);
      starts_erasure && found != erasure_series_.end()) {
    const ErasureSeries& series = found->second;
    const TimePoint start_time =
        series.last_end_time +
        std::max(policy_.skips_grace_period ? series.expedited_interval : kMinErasureInterval,
                 get_extended_interval(stripe_id.attempt_id));
    starts_erasure = now >= start_time;
    if (!starts_erasure) retry_time = start_time;
  }
  if (starts_erasure && assessment.omits_absent_primaries && !policy_.skips_grace_period) {
    const TimePoint start_time = find_omission_time(planner.get_job());
    starts_erasure = now >= start_time;
    if (!starts_erasure) retry_time = std::min(retry_time, start_time);
  }
  bool is_sparse_job_limited = false;
  const auto try_sparse_job = [&] {
    const bool is_started = start_sparse_job(planner.get_job().stripe, assessment, now, retry_time,
                                             is_sparse_job_limited, jobs);
    if (is_started) table_.dequeue_stripe(priority);
    return is_started;
  };
  const TimePoint repair_time = find_repair_time(planner.get_job().stripe, assessment);
  const bool has_due_repair = repair_time <= now;
  if (!has_due_repair && assessment.tombstones.empty() && try_sparse_job()) {
    jobs.back().stop_source = preemptible_jobs_[stripe_id];
    return true;
  }
  bool has_data_transfer = false;
  for (ChunkNeed need : assessment.needs) {
    // Its only target may fail every time, and an erasure needs a job of its own.
    if (starts_erasure && need.reason >= TransferReason::kRack) continue;
    // A job publishes its chunks together, and a parity chunk reads k times the bytes of the
    // others.
    if (need.position.slot_index >= get_data_slot_count(planner.get_job().stripe) &&
        has_data_transfer && need.reason == TransferReason::kRepair && assessment.margin > 0 &&
        !need.blocks_commit)
      continue;
    const TimePoint start_time =
        need.unreachable_since && !policy_.skips_grace_period
            ? compute_grace_end_time(planner.get_job().stripe, assessment, need)
            : now;
    if (start_time > now) {
      retry_time = std::min(retry_time, start_time);
    } else {
      need.is_demanded = lacks_both_chunks(planner.get_job().stripe, assessment, need);
      planner.add_transfer(need, make_slow_disk_penalty(kFallbackPenalty));
      has_data_transfer |=
          need.position.slot_index < get_data_slot_count(planner.get_job().stripe) &&
          need.reason == TransferReason::kRepair &&
          (planner.is_limited() || !planner.get_job().transfers.empty());
    }
  }
  planner.add_adoptions();
  if (starts_erasure) planner.add_erasure();
  planner.retain_surplus_copies();
  if (planner.lacks_drain_target()) {
    blocked_move_stripe_ids_.insert(stripe_id);
  } else {
    blocked_move_stripe_ids_.erase(stripe_id);
  }
  if (start_job(planner, jobs)) {
    jobs.back().erasure_limit = erasure_limit;
    table_.dequeue_stripe(priority);
    return true;
  }
  if (planner.is_limited()) return false;
  // The repair lacks a source or a target.
  if (has_due_repair && try_sparse_job()) return true;
  if (is_sparse_job_limited) {
    limited_sparse_stripes_.emplace(
        std::ranges::min(assessment.sparse_needs, {}, &ChunkNeed::reason).reason, stripe_id);
  }
  if (!is_sparse_job_limited || has_due_repair) return defer_stripe(retry_time);
  if (repair_time != TimePoint::max()) return defer_stripe(repair_time);
  table_.dequeue_stripe(priority);
  return true;
}

TimePoint RepairScheduler::find_omission_time(const StripeJob& job) const {
  TimePoint time = TimePoint::min();
  for (const uint32_t slot_index : job.omitted_slot_indexes) {
    const NodeInventory* node =
        table_.get_inventories().find_node(get_chunk(job.stripe, slot_index, false).node_id());
    if (node == nullptr || !node->unreachable_since || node->is_drained) continue;
    time = std::max(time, *node->unreachable_since + options_.grace_period);
  }
  return time;
}

TimePoint RepairScheduler::find_repair_time(const proto::Stripe& stripe,
                                            const StripeAssessment& assessment) const {
  if (assessment.needs_erasure()) return TimePoint::min();
  TimePoint time = TimePoint::max();
  for (const ChunkNeed& need : assessment.needs)
    time = std::min(time, compute_repair_time(stripe, assessment, need));
  return time;
}

TimePoint RepairScheduler::compute_repair_time(const proto::Stripe& stripe,
                                               const StripeAssessment& assessment,
                                               const ChunkNeed& need) const {
  if (need.reason != TransferReason::kRepair && !need.blocks_commit) return TimePoint::max();
  if (!need.unreachable_since || policy_.skips_grace_period) return TimePoint::min();
  return compute_grace_end_time(stripe, assessment, need);
}

JobPreemptor::DueWork RepairScheduler::find_due_work(StripeId stripe_id, TimePoint now) const {
  const StripeRecord* const record = table_.find_record(stripe_id);
  if (record == nullptr) return {};
  const proto::Stripe stripe = record->parse_stripe();
  StripeAssessment assessment = table_.assess_record(stripe, record->revision);
  if (policy_.is_paused) keep_commit_repairs(assessment);
  JobPreemptor::DueWork work{.has_erasure = assessment.needs_erasure()};
  for (const ChunkNeed& need : assessment.needs) {
    if (compute_repair_time(stripe, assessment, need) <= now) work.repairs.insert(need.position);
  }
  return work;
}

void RepairScheduler::preempt_sparse_job(StripeId stripe_id, TimePoint now) {
  const auto job = preemptible_jobs_.find(stripe_id);
  if (job == preemptible_jobs_.end()) return;
  const StripeRecord& record = *table_.find_record(stripe_id);
  const proto::Stripe stripe = record.parse_stripe();
  const TimePoint time = find_repair_time(stripe, table_.assess_record(stripe, record.revision));
  if (time <= now) {
    job->second.request_stop();
  } else if (time != TimePoint::max()) {
    deferred_stripes_.emplace(time, stripe_id);
  }
}

bool RepairScheduler::start_sparse_job(const proto::Stripe& stripe,
                                       const StripeAssessment& assessment, TimePoint now,
                                       TimePoint& retry_time, bool& is_limited,
                                       std::vector<StripeJob>& jobs) {
  if (assessment.needs_erasure()) return false;
  const StripeId stripe_id = get_stripe_id(stripe);
  std::vector<ChunkNeed> due_needs;
  for (const ChunkNeed& need : assessment.sparse_needs) {
    TimePoint start_time = sparse_scheduler_.get_backoff_end_time(stripe_id);
    if (need.unreachable_since && !policy_.skips_grace_period) {
      const uint32_t node_id = get_chunk(stripe, need.position).node_id();
      start_time =
          std::max({start_time, *need.unreachable_since + get_derived_grace_period(node_id),
                    rack_outages_.get_grace_end_time(node_id)});
    }
    if (start_time <= now) {
      due_needs.push_back(need);
    } else {
      retry_time = std::min(retry_time, start_time);
    }
  }
  if (due_needs.empty()) return false;
  SparseScheduler::Plan plan = sparse_scheduler_.plan_job(
      stripe, table_.find_record(stripe_id)->revision, assessment, due_needs, now);
  is_limited = plan.is_limited;
  if (plan.lacks_source) {
    retry_time =
        std::min(retry_time, now + (policy_.skips_grace_period ? kExpeditedSparseSourceRetryInterval
                                                               : kSparseSourceRetryInterval));
  }
  if (!plan.job) return false;
  running_stripe_ids_.insert(stripe_id);
  jobs.push_back(std::move(*plan.job));
  return true;
}

TimePoint RepairScheduler::compute_grace_end_time(const proto::Stripe& stripe,
                                                  const StripeAssessment& assessment,
                                                  const ChunkNeed& need) const {
  const auto get_rack_end_time = [&](const ChunkNeed& other) {
    return rack_outages_.get_grace_end_time(get_chunk(stripe, other.position).node_id());
  };
  if (assessment.margin <= kUrgentMargin) {
    return get_rack_end_time(std::ranges::min(assessment.needs, {}, get_rack_end_time));
  }
  // Without either chunk of a slot, every scan of it decodes parity.
  const bool lacks_secondary = std::ranges::any_of(assessment.needs, [&](const ChunkNeed& other) {
    return other.position == ChunkPosition{need.position.slot_index, true} &&
           other.unreachable_since;
  });
  const Duration grace_period =
      lacks_secondary
          ? get_derived_grace_period(get_chunk(stripe, need.position.slot_index, true).node_id())
          : options_.grace_period;
  const TimePoint end_time = *need.unreachable_since + grace_period;
  const bool is_decoded = lacks_secondary && !need.position.is_secondary;
  const bool blocks_erasure = assessment.needs_erasure() && !need.position.is_secondary;
  if (is_decoded || blocks_erasure) return end_time;
  return std::max(end_time, get_rack_end_time(need));
}

void RepairScheduler::plan_rebalancing(std::vector<StripeJob>& jobs) {
  rebalancer_.update_state(table_.get_load(), slow_disks_);
  for (size_t count = 0; count < kMaxRebalancedStripeCount && rebalancer_.is_running() &&
                         get_job_count() < options_.get_max_job_count();
       ++count) {
    const std::optional<StripeId> stripe_id = table_.find_next_stripe(rebalancer_.get_cursor());
    if (!stripe_id) {
      rebalancer_.finish_pass();
      continue;
    }
    const StripeRecord& record = *table_.find_record(*stripe_id);
    proto::Stripe stripe = record.parse_stripe();
    const StripeAssessment assessment = table_.assess_record(stripe, record.revision);
    if (running_stripe_ids_.contains(*stripe_id) || !assessment.unconfirmed_node_ids.empty())
      return;
    JobPlanner planner(std::move(stripe), record.revision, assessment, table_.get_mutable_load(),
                       limiter_, exclusions_);
    rebalancer_.plan_moves(table_.get_load(), slow_disks_, planner);
    const bool is_limited = planner.is_limited();
    if (!start_job(planner, jobs) && is_limited) return;
    rebalancer_.advance_past(*stripe_id);
  }
}

bool RepairScheduler::start_job(JobPlanner& planner, std::vector<StripeJob>& jobs) {
  if (planner.get_job().transfers.empty() && planner.get_job().tombstones.empty()) return false;
  running_stripe_ids_.insert(get_stripe_id(planner.get_job().stripe));
  table_.reserve_load(planner.get_planned_stripe());
  jobs.push_back(planner.take_job());
  return true;
}

bool RepairScheduler::has_incomplete_stripe() const {
  const Totals& totals = table_.get_totals();
  return totals[Total::kMissingChunkCount] != 0 || totals[Total::kLaggingChunkCount] != 0 ||
         totals[Total::kDrainingChunkCount] != 0;
}

}  // namespace fidelis
