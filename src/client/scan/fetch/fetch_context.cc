#include "client/scan/fetch/fetch_context.h"

namespace fidelis {
namespace {

constexpr Duration kCheckInterval = 10ms;

}  // namespace

FetchContext::FetchContext(ScanResources& client_resources, std::shared_ptr<EventLoop> event_loop,
                           proto::TrafficClass scan_traffic_class, size_t parity_limit_bytes,
                           ScanStats& scan_stats)
    : resources(client_resources),
      loop(std::move(event_loop)),
      traffic_class(scan_traffic_class),
      stats(scan_stats),
      fetcher(resources, loop, traffic_class, stats),
      directory(resources, *loop, fetcher),
      free_parity_bytes(static_cast<int64_t>(parity_limit_bytes) + 1),
      next_check_time_(Clock::now() + kCheckInterval) {}

void FetchContext::run_events() {
  fetcher.flush_requests();
  directory.flush_requests();
  loop->run_events(timed_reads_.empty() ? std::nullopt : std::optional(next_check_time_));
  const TimePoint now = Clock::now();
  if (now < next_check_time_) return;
  next_check_time_ = now + kCheckInterval;
  fetcher.check_requests();
  check_timed_reads(now);
}

void FetchContext::check_timed_reads(TimePoint now) {
  if (timed_reads_.empty()) return;
  const TimePoint slow_start_time = resources.options.hedges_slow_reads
                                        ? now - resources.hedge_policy.get_delay()
                                        : TimePoint::min();
  for (auto next = timed_reads_.begin(); next != timed_reads_.end();) {
    const auto read = next->lock();
    const bool is_pending = read && read->check_progress(now, slow_start_time);
    next = is_pending ? std::next(next) : timed_reads_.erase(next);
  }
}

void FetchContext::fail_scan(const Error& error) {
  if (status_) status_ = error;
}

}  // namespace fidelis
