#include "maintenance/placement/job_preemptor.h"

namespace fidelis {
namespace {

/// A shorter job is cheaper to finish than to repeat.
constexpr Duration kMinPreemptedJobDuration = 10s;
constexpr Duration kPreemptionCheckInterval = 1s;
/// Spans the wait of a preempted stripe for the transfer limits.
constexpr Duration kAvoidanceDuration = 10min;

}  // namespace

void JobPreemptor::start_job(StripeJob& job, DueWork due_work, const SlowDisks& slow_disks,
                             TimePoint now) {
  const StripeId stripe_id = get_stripe_id(job.stripe);
  RunningJob& running = running_jobs_[stripe_id];
  running = {.known_work = std::move(due_work), .next_check_time = now + kMinPreemptedJobDuration};
  job.stop_source = running.stop_source;
  if (job.transfers[0].reason == TransferReason::kErasure) return;
  if (avoidance_end_times_.erase(stripe_id) != 0) {
    for (const ChunkPosition position : list_located_positions(job.readable_stripe)) {
      const uint32_t node_id = get_chunk(job.readable_stripe, position).node_id();
      if (slow_disks.is_slow(node_id)) job.avoided_node_ids.insert(node_id);
    }
  }
  for (const Transfer& transfer : job.transfers) {
    // The job builds it anyway, even if its grace period has not ended.
    running.known_work.repairs.insert(transfer.position);
    if (job.avoided_node_ids.empty() && transfer.reason <= TransferReason::kDrain)
      running.source_node_ids.push_back(transfer.source_node_id);
  }
}

void JobPreemptor::finish_job(StripeId stripe_id) { running_jobs_.erase(stripe_id); }

void JobPreemptor::preempt_jobs(const std::function<DueWork(StripeId)>& find_due_work,
                                const SlowDisks& slow_disks, TimePoint now) {
  std::erase_if(avoidance_end_times_, [&](const auto& entry) { return entry.second <= now; });
  for (auto& [stripe_id, job] : running_jobs_) {
    if (now < job.next_check_time) continue;
    job.next_check_time = now + kPreemptionCheckInterval;
    const DueWork work = find_due_work(stripe_id);
    const bool has_new_work = !std::ranges::includes(job.known_work.repairs, work.repairs) ||
                              (work.has_erasure && !job.known_work.has_erasure);
    const auto is_slow = [&](uint32_t node_id) { return slow_disks.is_slow(node_id); };
    if (!has_new_work && std::ranges::none_of(job.source_node_ids, is_slow)) continue;
    job.stop_source.request_stop();
    job.next_check_time = TimePoint::max();
    avoidance_end_times_[stripe_id] = now + kAvoidanceDuration;
  }
}

}  // namespace fidelis
