#include "storage/disk_scheduler.h"

#include "model/page_format.h"
#include "storage/user_counters.h"

namespace fidelis {
namespace {

constexpr Duration kActivityDuration = 2s;
constexpr uint64_t kFlashQueueDepth = 8;
constexpr uint64_t kRotatingQueueDepth = 2;
constexpr uint64_t kFlashRequestBytes = 1 << 20;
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
constexpr uint64_t kBackgroundCostFactor = 4;
/// Bounds the share that a client gains by declaring its reads degraded.
constexpr uint32_t kMaxAmplification = 32;
/// One request transfers while the next one waits at the device.
constexpr uint64_t kFullSizeRequestCount = 2;
/// Up to this many full-size requests of a user run in a row. That covers one disk's part of a
/// gene.
constexpr uint64_t kBurstRequestCount = 8;

std::string get_charged_user(const DiskFlow& flow) {
  return flow.is_demanded ? kMaintenanceUserName : flow.user_name;
}

}  // namespace

DiskScheduler::DiskScheduler(const DiskSchedulerOptions& options)
    : options_(options),
      workers_(static_cast<unsigned>(options.queue_depth.value_or(kFlashQueueDepth))) {}

DiskScheduler::Settings DiskScheduler::derive_settings() const {
  const DiskSpeed& speed = model_.get_recent_speed();
  const uint64_t cost_bytes = options_.request_cost_bytes.value_or(speed.get_request_cost_bytes());
  return {.queue_depth = options_.queue_depth.value_or(speed.is_rotating() ? kRotatingQueueDepth
                                                                           : kFlashQueueDepth),
          .request_size_bytes = options_.request_size_bytes.value_or(std::clamp(
              kScanCostFactor * cost_bytes, kFlashRequestBytes, kMaxReadPageCount * kPageBytes)),
          .request_cost_bytes = cost_bytes};
}

std::optional<uint64_t> DiskScheduler::estimate_bytes(Duration duration) const {
  const double bytes_per_second = model_.get_recent_speed().bytes_per_second;
  if (bytes_per_second <= 0) return std::nullopt;
  return static_cast<uint64_t>(bytes_per_second * convert_to_seconds(duration));
}

void DiskScheduler::submit_request(const DiskFlow& flow, uint64_t size_bytes,
                                   std::function<void()> perform_io, const void* tag) {
  const proto::TrafficClass traffic_class = flow.get_scheduled_class();
  const bool is_scan = traffic_class == proto::TRAFFIC_CLASS_SCAN;
  const TimePoint now = Clock::now();
  const MutexLock lock(mutex_);
  active_until_[traffic_class] = now + kActivityDuration;
  const bool divides_background = now < active_until_[proto::TRAFFIC_CLASS_INGEST];
  const double share = is_scan ? 1 - options_.background_share
                               : options_.background_share / (divides_background ? 2 : 1);
  const Settings settings = derive_settings();
  const uint64_t cost_bytes = size_bytes + settings.request_cost_bytes;
  const auto cost = static_cast<double>(cost_bytes);
  queue_.push_item(
      {.cost = cost,
       .class_charge = cost / share,
       .user_charge = cost / std::clamp<uint32_t>(flow.amplification, 1, kMaxAmplification),
       // A background request counts as a full-size one, so that small ones cannot fill the queue.
       .occupied_bytes = is_scan ? cost_bytes : settings.request_size_bytes,
       .perform_io = std::move(perform_io),
       .tag = tag},
      traffic_class, get_charged_user(flow), std::pair(flow.connection_id, flow.scan_id));
  start_workers();
}

size_t DiskScheduler::cancel_requests(const DiskFlow& flow, const void* tag) {
  // The functions and what they hold are released after the unlock.
  std::vector<Request> requests;
  const MutexLock lock(mutex_);
  requests = queue_.remove_items([tag](const Request& request) { return request.tag == tag; },
                                 flow.get_scheduled_class(), get_charged_user(flow),
                                 std::pair(flow.connection_id, flow.scan_id));
  return requests.size();
}

void DiskScheduler::charge_merged_bytes(uint64_t size_bytes) {
  const MutexLock lock(mutex_);
  queue_.add_charge(proto::TRAFFIC_CLASS_SCAN,
                    static_cast<double>(size_bytes) / (1 - options_.background_share));
}

bool DiskScheduler::is_bulk_user(const DiskFlow& flow) const {
  const MutexLock lock(mutex_);
  const auto users = queue_.get_flows().find(flow.get_scheduled_class());
  if (users == queue_.get_flows().end()) return false;
  const auto user = users->second.queue.get_flows().find(get_charged_user(flow));
  return user != users->second.queue.get_flows().end() &&
         user->second.is_long(
             static_cast<double>(kBurstRequestCount * derive_settings().request_size_bytes));
}

Duration DiskScheduler::record_transfer(const DiskTransfer& transfer) {
  const MutexLock lock(mutex_);
  return model_.record_transfer(transfer);
}

uint64_t DiskScheduler::choose_calibration_size() const {
  const MutexLock lock(mutex_);
  return model_.choose_calibration_size(Clock::now());
}

uint64_t DiskScheduler::get_request_cost_bytes() const {
  const MutexLock lock(mutex_);
  return derive_settings().request_cost_bytes;
}

proto::NodeLoad DiskScheduler::measure_load() const {
  const MutexLock lock(mutex_);
  proto::NodeLoad load;
  const DiskSpeed& speed = model_.get_long_term_speed();
  load.set_disk_bytes_per_second(static_cast<float>(speed.bytes_per_second));
  load.set_disk_seek_seconds(static_cast<float>(speed.seek_seconds));
  load.set_disk_request_cost_bytes(static_cast<uint32_t>(derive_settings().request_cost_bytes));
  load.set_disk_slowdown(static_cast<float>(model_.get_slowdown()));
  const double bytes_per_second = model_.get_recent_speed().bytes_per_second;
  if (bytes_per_second <= 0) return load;
  load.set_queue_wait_seconds(static_cast<float>(active_cost_ / bytes_per_second));
  if (const auto scans = queue_.get_flows().find(proto::TRAFFIC_CLASS_SCAN);
      scans != queue_.get_flows().end()) {
    load.set_disk_backlog_seconds(static_cast<float>(scans->second.queued_cost / bytes_per_second));
  }
  return load;
}

uint64_t DiskScheduler::get_request_page_count(proto::TrafficClass traffic_class) const {
  const bool is_scan = traffic_class == proto::TRAFFIC_CLASS_SCAN;
  const MutexLock lock(mutex_);
  const Settings settings = derive_settings();
  uint64_t size_bytes = settings.request_size_bytes;
  if (is_scan || Clock::now() < active_until_[proto::TRAFFIC_CLASS_SCAN]) {
    if (!is_scan) size_bytes /= kBackgroundSizeDivisor;
    const uint64_t min_bytes =
        std::max(kMinRequestBytes,
                 (is_scan ? kScanCostFactor : kBackgroundCostFactor) * settings.request_cost_bytes);
    size_bytes = std::clamp(estimate_bytes(kMaxRequestTime).value_or(size_bytes),
                            std::min(min_bytes, size_bytes), size_bytes);
  }
  return std::max<uint64_t>(1, size_bytes / kPageBytes);
}

std::optional<DiskScheduler::Request> DiskScheduler::admit_request() {
  const Settings settings = derive_settings();
  const uint64_t full_size_bytes = kFullSizeRequestCount * settings.request_size_bytes;
  const uint64_t max_occupied_bytes =
      std::clamp(full_size_bytes, estimate_bytes(kMinDeviceQueueTime).value_or(0),
                 estimate_bytes(kMaxDeviceQueueTime).value_or(full_size_bytes));
  if (active_request_count_ >= settings.queue_depth || queue_.is_empty() ||
      (active_request_count_ > 0 && occupied_bytes_ >= max_occupied_bytes)) {
    return std::nullopt;
  }
  Request request =
      queue_.pop_item(static_cast<double>(kBurstRequestCount * settings.request_size_bytes));
  ++active_request_count_;
  occupied_bytes_ += request.occupied_bytes;
  active_cost_ += request.cost;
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
    active_cost_ -= request.cost;
    auto next_request = admit_request();
    if (!next_request) return;
    request = std::move(*next_request);
    start_workers();
  }
}

}  // namespace fidelis
