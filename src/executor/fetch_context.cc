#include "executor/fetch_context.h"

#include <algorithm>

namespace fidelis {
namespace {

/// Every delay that a check applies scales with the p90 latency, so the interval does too.
constexpr Duration kMinCheckInterval = 10ms;
constexpr Duration kMaxCheckInterval = 100ms;
constexpr int kChecksPerTypicalLatency = 16;
/// A hedge would share a congested link with the read that it is to overtake, so it waits for this
/// many of the link's queue delays.
constexpr int kMinHedgeLinkDelayFactor = 12;

}  // namespace

FetchContext::FetchContext(ScanResources& client_resources, std::shared_ptr<EventLoop> event_loop,
                           const ScanRequest& request, size_t parity_limit_bytes,
                           ScanStats& scan_stats)
    : resources(client_resources),
      loop(std::move(event_loop)),
      traffic_class(request.traffic_class),
      stats(scan_stats),
      fetcher(resources, loop, traffic_class, stats),
      directory(resources, *loop, fetcher, request, stats),
      free_parity_bytes(static_cast<int64_t>(parity_limit_bytes) + 1),
      next_check_time_(resources.get_time() + kMinCheckInterval) {}

void FetchContext::run_events(bool waits_for_event) {
  for (; free_task_input_bytes > 0 && !task_memory_waiters_.empty();
       task_memory_waiters_.pop_front()) {
    task_memory_waiters_.front()();
  }
  fetcher.flush_requests();
  directory.flush_requests();
  if (waits_for_event) {
    loop->wait_for_event(timed_reads_.empty() ? std::nullopt : std::optional(next_check_time_));
  }
  loop->run_events();
  const TimePoint now = resources.get_time();
  if (now < next_check_time_) return;
  p90_latency_ = resources.hedge_policy.get_p90_latency();
  next_check_time_ = now + std::clamp(p90_latency_ / kChecksPerTypicalLatency, kMinCheckInterval,
                                      kMaxCheckInterval);
  link_queue_delay_ = resources.link.get_queue_delay(now);
  // Keepalives wait in the link's queue too.
  fetcher.check_requests(resources.hedge_policy.get_inactivity_timeout() + (2 * link_queue_delay_));
  check_timed_reads(now);
}

void FetchContext::check_timed_reads(TimePoint now) {
  for (auto next = timed_reads_.begin(); next != timed_reads_.end();) {
    const auto read = next->lock();
    const bool is_pending = read && read->check_progress(now);
    next = is_pending ? std::next(next) : timed_reads_.erase(next);
  }
}

bool FetchContext::is_straggler(const HedgeCandidate& candidate) const {
  return resources.options.hedges_slow_reads &&
         candidate.age > kMinHedgeLinkDelayFactor * link_queue_delay_ &&
         HedgePolicy::is_overdue(candidate, p90_latency_) &&
         !fetcher.has_many_late_machines(resources.get_time() - candidate.age / 2);
}

bool FetchContext::admit_hedge(const HedgeCandidate& candidate) {
  const bool is_admitted = resources.hedge_policy.take_budget(candidate, p90_latency_);
  stats.hedged_read_count += is_admitted;
  return is_admitted;
}

bool FetchContext::accept_batch_withdrawal(const ScanBatch& batch, bool is_tolerated) {
  stats.has_withdrawn_batch = true;
  stats.has_withdrawn_samples |= is_tolerated;
  if (!is_tolerated) fail_scan(make_batch_withdrawal_error(batch));
  return is_tolerated;
}

void FetchContext::fail_scan(const Error& error) {
  if (status_) status_ = error;
}

}  // namespace fidelis
