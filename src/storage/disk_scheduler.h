#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string>

#include "base/fair_queue.h"
#include "base/mutex.h"
#include "base/thread_pool.h"
#include "base/time.h"
#include "proto/stripe.pb.h"
#include "storage/disk_model.h"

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
  /// As in proto::BuildChunkRequest. Such maintenance is scheduled as one user's scans.
  bool is_demanded = false;

  proto::TrafficClass get_scheduled_class() const {
    return is_demanded ? proto::TRAFFIC_CLASS_SCAN : traffic_class;
  }
};

/// A setting without a value follows from the measured speed of the disk.
struct DiskSchedulerOptions {
  /// The most requests at the device at once.
  std::optional<uint64_t> queue_depth;
  /// The largest request. About twice this is at the device at once, but 4 to 20 ms of work, which
  /// bounds the wait of a newly arrived lookup.
  std::optional<uint64_t> request_size_bytes;
  /// What the disk could transfer in the time that starting one request takes.
  std::optional<uint64_t> request_cost_bytes;
  /// The share of a saturated disk that ingest and maintenance get together. Ingest gets half.
  double background_share = 0.1;
};

/// Orders the requests of one disk: between traffic classes by share, then equally between the
/// users of a class, then between the scans of a user. No request waits while the disk is
/// idle. Thread-safe. The destructor runs the queued requests.
class DiskScheduler {
 public:
  explicit DiskScheduler(const DiskSchedulerOptions& options);

  /// Calls `perform_io` on a thread of the scheduler when the request's turn comes.
  void submit_request(const DiskFlow& flow, uint64_t size_bytes, std::function<void()> perform_io,
                      const void* tag = nullptr);
  /// Drops the queued requests of `flow` with `tag`, free of charge, and returns their number.
  size_t cancel_requests(const DiskFlow& flow, const void* tag);
  /// Charges the scan class for `size_bytes` that a request transfers beyond its submitted size.
  void charge_merged_bytes(uint64_t size_bytes);
  /// Whether the user of `flow` has queued or been served more than may run in a row.
  bool is_bulk_user(const DiskFlow& flow) const;

  /// These two are as in DiskModel.
  Duration record_transfer(const DiskTransfer& transfer);
  uint64_t choose_calibration_size() const;

  /// Returns the size into which a transfer should be split. It is smaller while scans run,
  /// on a slow disk and for background work, because a request at the device cannot be preempted.
  uint64_t get_request_page_count(proto::TrafficClass traffic_class) const;
  uint64_t get_request_cost_bytes() const;
  /// Sets the fields that describe the disk.
  proto::NodeLoad measure_load() const;

 private:
  /// As in DiskSchedulerOptions.
  struct Settings {
    uint64_t queue_depth;
    uint64_t request_size_bytes;
    uint64_t request_cost_bytes;
  };
  struct Request {
    /// Its size plus `request_cost_bytes`.
    double cost;
    /// `cost` divided by the share of the traffic class.
    double class_charge;
    /// A degraded read is charged as the read that it replaces. It would otherwise finish last on
    /// its disk, while the rest of its scan waits for it.
    double user_charge;
    /// How much of the device queue it takes.
    uint64_t occupied_bytes;
    std::function<void()> perform_io;
    const void* tag;
  };
  using ScanQueues =
      FairQueue<std::pair<uint64_t, uint32_t>, FifoQueue<Request>, &Request::user_charge>;
  using UserQueues = FairQueue<std::string, ScanQueues, &Request::user_charge>;
  using ClassQueues = FairQueue<proto::TrafficClass, UserQueues, &Request::class_charge, false>;

  Settings derive_settings() const FIDELIS_REQUIRES(mutex_);
  /// Returns what the disk transfers in `duration`, or nothing before the first transfer.
  std::optional<uint64_t> estimate_bytes(Duration duration) const FIDELIS_REQUIRES(mutex_);
  std::optional<Request> admit_request() FIDELIS_REQUIRES(mutex_);
  void start_workers() FIDELIS_REQUIRES(mutex_);
  void run_worker(Request request);

  const DiskSchedulerOptions options_;
  mutable Mutex mutex_;
  /// By traffic class.
  std::array<TimePoint, proto::TrafficClass_ARRAYSIZE> active_until_ FIDELIS_GUARDED_BY(mutex_){};
  DiskModel model_ FIDELIS_GUARDED_BY(mutex_);
  ClassQueues queue_ FIDELIS_GUARDED_BY(mutex_);
  /// These three are of the requests at the device.
  double active_cost_ FIDELIS_GUARDED_BY(mutex_) = 0;
  uint64_t active_request_count_ FIDELIS_GUARDED_BY(mutex_) = 0;
  uint64_t occupied_bytes_ FIDELIS_GUARDED_BY(mutex_) = 0;
  ThreadPool workers_;
};

}  // namespace fidelis
