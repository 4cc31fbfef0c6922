#include "storage/disk_scheduler.h"

#include "model/page_format.h"

namespace fidelis {
namespace {

constexpr Duration kScanActivityDuration = 2s;
constexpr uint64_t kBackgroundSizeDivisor = 4;
/// A request at the device cannot be reordered or preempted, so on a slow disk these times bound
/// the device's queue and each request (journal/tail-latency.md, journal/disk-bound-tail.md).
constexpr Duration kMaxDeviceQueueTime = 20ms;
constexpr Duration kMaxRequestTime = 15ms;
/// A fast disk needs more requests in parallel to reach its rate (journal/node-throughput.md).
constexpr Duration kMinDeviceQueueTime = 4ms;
constexpr uint64_t kMinRequestBytes = 64 << 10;
/// A request is not shortened below this many times the cost of starting it.
constexpr uint64_t kScanCostFactor = 16;
constexpr uint64_t kBackgroundCostFactor = 2;
/// Bounds the share that a client gains by declaring its reads degraded.
constexpr uint32_t kMaxAmplification = 32;
/// One request transfers while the next one waits at the device.
constexpr uint64_t kFullSizeRequestCount = 2;
/// A user who was idle goes first for this many full-size requests. That covers a lookup in a
/// sample-major chunk, which would otherwise take turns with every export on the disk.
constexpr double kIdleCreditRequestCount = 2;

}  // namespace

DiskScheduler::DiskScheduler(const DiskSchedulerOptions& options)
    : options_(options), workers_(static_cast<unsigned>(options.queue_depth)) {}

void DiskScheduler::submit_request(const DiskFlow& flow, uint64_t size_bytes,
                                   std::function<void()> perform_io) {
  const bool is_scan = flow.traffic_class == proto::TRAFFIC_CLASS_SCAN;
  if (is_scan) scans_active_until_ = Clock::now() + kScanActivityDuration;
  const double weight = is_scan ? 1 - options_.background_share : options_.background_share / 2;
  // A degraded read is charged as the read that it replaces. It would otherwise finish last on its
  // disk, while the rest of its scan waits for it.
  const double cost = static_cast<double>(size_bytes + options_.request_cost_bytes) /
                      std::clamp<uint32_t>(flow.amplification, 1, kMaxAmplification);
  // A background request counts as a full-size one, so that small ones cannot fill the queue.
  Request request{cost, is_scan ? size_bytes : options_.request_size_bytes, std::move(perform_io)};

  const MutexLock lock(mutex_);
  queue_.get_flow_queue(flow.traffic_class, weight)
      .set_idle_credit(kIdleCreditRequestCount * options_.request_size_bytes)
      .get_flow_queue(flow.user_name)
      .get_flow_queue({flow.connection_id, flow.scan_id})
      .push_item(std::move(request));
  start_workers();
}

void DiskScheduler::record_transfer(uint64_t size_bytes, TimePoint start_time, TimePoint end_time) {
  const MutexLock lock(mutex_);
  rate_.record_transfer(size_bytes + options_.request_cost_bytes, start_time, end_time);
}

double DiskScheduler::get_bytes_per_second() const {
  const MutexLock lock(mutex_);
  return static_cast<double>(rate_.estimate_bytes(1s).value_or(0));
}

uint64_t DiskScheduler::get_request_page_count(proto::TrafficClass traffic_class) const {
  const bool is_scan = traffic_class == proto::TRAFFIC_CLASS_SCAN;
  uint64_t size_bytes = options_.request_size_bytes;
  if (is_scan || Clock::now() < scans_active_until_.load()) {
    if (!is_scan) size_bytes /= kBackgroundSizeDivisor;
    const uint64_t min_bytes =
        std::max(kMinRequestBytes,
                 (is_scan ? kScanCostFactor : kBackgroundCostFactor) * options_.request_cost_bytes);
    const MutexLock lock(mutex_);
    size_bytes = std::clamp(rate_.estimate_bytes(kMaxRequestTime).value_or(size_bytes),
                            std::min(min_bytes, size_bytes), size_bytes);
  }
  return std::max<uint64_t>(1, size_bytes / kPageBytes);
}

std::optional<DiskScheduler::Request> DiskScheduler::admit_request() {
  const uint64_t full_size_bytes = kFullSizeRequestCount * options_.request_size_bytes;
  const uint64_t max_occupied_bytes =
      std::clamp(full_size_bytes, rate_.estimate_bytes(kMinDeviceQueueTime).value_or(0),
                 rate_.estimate_bytes(kMaxDeviceQueueTime).value_or(full_size_bytes));
  if (active_request_count_ >= options_.queue_depth || queue_.is_empty() ||
      (active_request_count_ > 0 && occupied_bytes_ >= max_occupied_bytes)) {
    return std::nullopt;
  }
  Request request = queue_.pop_item();
  ++active_request_count_;
  occupied_bytes_ += request.occupied_bytes;
  return request;
}

void DiskScheduler::start_workers() {
  while (auto request = admit_request()) {
    workers_.submit_task(
        [this, request = std::move(*request)]() mutable { run_worker(std::move(request)); });
  }
}

void DiskScheduler::run_worker(Request request) {
  while (true) {
    // The function and what it holds are released before the lock is taken.
    std::exchange(request.perform_io, nullptr)();
    const MutexLock lock(mutex_);
    --active_request_count_;
    occupied_bytes_ -= request.occupied_bytes;
    auto next_request = admit_request();
    if (!next_request) return;
    request = std::move(*next_request);
    start_workers();
  }
}

}  // namespace fidelis
