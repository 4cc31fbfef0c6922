#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <string>

#include "base/fair_queue.h"
#include "base/mutex.h"
#include "base/thread_pool.h"
#include "base/time.h"
#include "proto/stripe.pb.h"
#include "storage/rate_estimator.h"

namespace fidelis {

/// Who is charged for a disk request.
struct DiskFlow {
  proto::TrafficClass traffic_class = proto::TRAFFIC_CLASS_MAINTENANCE;
  /// The name in the caller's certificate.
  std::string user_name;
  uint64_t connection_id = 0;
  /// Chosen by the caller, to tell its concurrent scans apart.
  uint32_t scan_id = 0;
  /// As in proto::ChunkRead.
  uint32_t amplification = 1;
};

struct DiskSchedulerOptions {
  /// The most requests at the device at once.
  uint64_t queue_depth = 8;
  /// The largest request. About twice this is at the device at once, but 4 to 20 ms of work, which
  /// bounds the wait of a newly arrived lookup.
  uint64_t request_size_bytes = 1 << 20;
  /// What the disk could transfer in the time that starting one request takes.
  uint64_t request_cost_bytes = 16 << 10;
  /// The share of a saturated disk that ingest and maintenance get together.
  double background_share = 0.1;
};

/// Orders the requests of one disk: between traffic classes by share, then equally between the
/// users of a class, then between the scans of a user. No request waits while the disk is
/// idle. Thread-safe. The destructor runs the queued requests.
class DiskScheduler {
 public:
  explicit DiskScheduler(const DiskSchedulerOptions& options);

  /// Calls `perform_io` on a thread of the scheduler when the request's turn comes.
  void submit_request(const DiskFlow& flow, uint64_t size_bytes, std::function<void()> perform_io);

  /// Reports a finished transfer, so that the scheduler knows the disk's rate.
  void record_transfer(uint64_t size_bytes, TimePoint start_time, TimePoint end_time);

  /// Returns the size into which a transfer should be split. It is smaller while scans run,
  /// on a slow disk and for background work, because a request at the device cannot be preempted.
  uint64_t get_request_page_count(proto::TrafficClass traffic_class) const;
  /// Returns the disk's rate while it is busy, or 0 before the first transfer.
  double get_bytes_per_second() const;
  uint64_t get_request_cost_bytes() const { return options_.request_cost_bytes; }

 private:
  struct Request {
    double cost;
    /// How much of the device queue it takes.
    uint64_t occupied_bytes;
    std::function<void()> perform_io;
  };
  using ScanQueues = FairQueue<std::pair<uint64_t, uint32_t>, FifoQueue<Request>>;
  using UserQueues = FairQueue<std::string, ScanQueues>;

  std::optional<Request> admit_request() FIDELIS_REQUIRES(mutex_);
  void start_workers() FIDELIS_REQUIRES(mutex_);
  void run_worker(Request request);

  const DiskSchedulerOptions options_;
  std::atomic<TimePoint> scans_active_until_{};
  mutable Mutex mutex_;
  RateEstimator rate_ FIDELIS_GUARDED_BY(mutex_);
  FairQueue<proto::TrafficClass, UserQueues> queue_ FIDELIS_GUARDED_BY(mutex_);
  uint64_t active_request_count_ FIDELIS_GUARDED_BY(mutex_) = 0;
  uint64_t occupied_bytes_ FIDELIS_GUARDED_BY(mutex_) = 0;
  ThreadPool workers_;
};

}  // namespace fidelis
