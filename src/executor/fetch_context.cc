#include "executor/fetch_context.h"

#include <algorithm>

#include "executor/tuning.h"

namespace fidelis {

FetchContext::FetchContext(ScanResources& client_resources, std::shared_ptr<EventLoop> event_loop,
                           const ScanRequest& request, size_t parity_limit_bytes,
                           ScanStats& scan_stats)
    : parity_capacity_bytes(parity_limit_bytes),
      parity_budget(parity_limit_bytes),
      task_input_budget(parity_limit_bytes),
      resources(client_resources),
      loop(std::move(event_loop)),
      traffic_class(request.traffic_class),
      stats(scan_stats),
      fetcher(resources, loop, traffic_class, stats),
      directory(resources, *loop, fetcher),
      grants(resources, *loop),
      next_check_time_(resources.get_time() + tuning::kMinCheckInterval),
      base_latency_(std::max(tuning::kMinBaseLatency, resources.hedge_policy.get_p90_latency())) {}

void FetchContext::run_events(bool waits_for_event) {
  for (; task_input_budget.has_room(0) && !task_memory_waiters_.empty();
       task_memory_waiters_.pop_front()) {
    task_memory_waiters_.front()();
  }
  fetcher.flush_requests();
  directory.flush_requests();
  if (waits_for_event) {
    loop->wait_for_event(timed_reads_.empty() ? std::nullopt : std::optional(next_check_time_));
  }
  loop->run_events();
  remove_ended_reads();
  const TimePoint now = resources.get_time();
  if (now < next_check_time_) return;
  const Duration p90_latency = resources.hedge_policy.get_p90_latency();
  next_check_time_ = now + std::clamp(p90_latency / tuning::kChecksPerLatency,
                                      tuning::kMinCheckInterval, tuning::kMaxCheckInterval);
  const Duration link_delay = resources.link.get_queue_delay(now);
  // Keepalives wait in the link's queue too.
  fetcher.check_requests(resources.hedge_policy.get_inactivity_timeout() + (2 * link_delay));
  base_latency_ = std::max(
      {tuning::kMinBaseLatency, p90_latency, link_delay, fetcher.get_common_request_age(now)});
  const TimePoint late_time =
      now - std::chrono::duration_cast<Duration>(tuning::kMinSwitchGain * base_latency_);
  if (resources.options.hedges_slow_reads)
    fetcher.probe_late_nodes(std::min(late_time, now - tuning::kMinInactivityTimeout));
  const auto read_count = static_cast<int64_t>(timed_reads_.size());
  if (!fetcher.has_late_request(late_time) &&
      now < read_check_time_ + (read_count * tuning::kIdleCheckIntervalPerRead)) {
    return;
  }
  read_check_time_ = now;
  check_timed_reads(now);
}

void FetchContext::remove_ended_reads() {
  constexpr size_t kMinAddedReadCount = 4096;
  if (timed_reads_.size() < live_read_count_ + std::max(kMinAddedReadCount, live_read_count_ / 2))
    return;
  timed_reads_.remove_if([](const std::weak_ptr<TimedRead>& read) { return read.expired(); });
  live_read_count_ = timed_reads_.size();
}

void FetchContext::check_timed_reads(TimePoint now) {
  for (auto next = timed_reads_.begin(); next != timed_reads_.end();) {
    const auto read = next->lock();
    const bool is_pending = read && read->check_progress(now);
    next = is_pending ? std::next(next) : timed_reads_.erase(next);
  }
}

std::vector<RankedSource> FetchContext::rank_sources(const proto::LocatedSlot& located,
                                                     TileReadShape shape,
                                                     std::optional<Layout> forced_layout) const {
  shape.data_slot_count = located.data_slot_count();
  const proto::NodeLoad& load = fetcher.get_disk_speeds().get_median_load();
  if (load.disk_seek_seconds() >= convert_to_seconds(tuning::kMinRankedSeekTime))
    shape.seek_bytes = load.disk_seek_seconds() * load.disk_bytes_per_second();
  return rank_tile_sources(located.slot(), shape, forced_layout);
}

double FetchContext::estimate_switch_gain(const ReadCost& current, const ReadCost& next) const {
  if (!resources.options.hedges_slow_reads) return 0;
  // From any source, the read arrives after those that the scan has already queued.
  const double link_seconds = (fetcher.get_backlog_bytes() + 1) / tuning::kLinkBytesPerSecond;
  const Duration time = base_latency_ + current.time;
  return std::min(estimate_gain(time, next, base_latency_),
                  convert_to_seconds(time) / link_seconds);
}

double FetchContext::estimate_hedge_gain(Duration age, const ReadCost& next) const {
  return resources.options.hedges_slow_reads ? estimate_gain(age, next, base_latency_) : 0;
}

bool FetchContext::exempt_node(uint32_t node_id) {
  const std::string machine = fetcher.get_machine(node_id);
  if (exempt_machines_.size() < tuning::kMaxExemptMachineCount) exempt_machines_.insert(machine);
  return exempt_machines_.contains(machine);
}

bool FetchContext::admit_switch(uint32_t node_id, const ReadCost& current, const ReadCost& next) {
  const double extra_bytes = next.size_bytes - current.size_bytes;
  const bool is_admitted =
      extra_bytes <= 0 ||
      (current.time > tuning::kUnbudgetedGain * next.time && exempt_node(node_id)) ||
      resources.hedge_policy.take_tokens(extra_bytes);
  stats.hedged_read_count += is_admitted;
  return is_admitted;
}

bool FetchContext::has_slow_disk(uint32_t node_id) {
  return resources.options.hedges_slow_reads && fetcher.get_source_load(node_id).is_slow;
}

bool FetchContext::is_delayed_by_slow_disk(uint32_t node_id, std::span<const ByteRange> ranges) {
  if (!has_slow_disk(node_id)) return false;
  const SourceLoad load = fetcher.get_source_load(node_id);
  const double size_bytes = static_cast<double>(sum_range_sizes(ranges)) + load.seek_bytes;
  return size_bytes / load.disk_bytes_per_second > convert_to_seconds(tuning::kMinBaseLatency);
}

bool FetchContext::admit_slow_disk_read(uint32_t node_id, const ReadCost& cost) {
  const bool is_admitted =
      exempt_node(node_id) || resources.hedge_policy.take_tokens(cost.size_bytes);
  stats.hedged_read_count += is_admitted;
  return is_admitted;
}

bool FetchContext::admit_hedge(uint32_t node_id, double gain, const ReadCost& cost) {
  if (gain > tuning::kUnbudgetedGain && !exempt_node(node_id)) gain = tuning::kUnbudgetedGain;
  const bool is_admitted = resources.hedge_policy.admit_hedge(gain, cost.size_bytes);
  stats.hedged_read_count += is_admitted;
  return is_admitted;
}

void FetchContext::fail_scan(const Error& error) {
  if (status_) status_ = error;
}

}  // namespace fidelis
