#pragma once

#include <array>

#include "base/files.h"
#include "base/metrics.h"
#include "base/mutex.h"
#include "model/page_format.h"
#include "storage/disk_scheduler.h"

namespace fidelis {

struct DiskOptions {
  DiskSchedulerOptions scheduler;
  /// When not zero, each request is delayed until a disk with these rates would have finished it.
  /// That only slows a node, so it is off; set them to benchmark many nodes on one device
  /// (journal/disk-scheduler-and-cache.md).
  double emulated_bytes_per_second = 0;
  double emulated_requests_per_second = 0;
};

/// Totals of the process for one traffic class.
struct TrafficCounters {
  Metric& disk_bytes_read;
  Metric& disk_bytes_written;
  Metric& disk_request_count;
  Metric& bytes_sent;
  Metric& read_request_count;
};

const TrafficCounters& get_traffic_counters(proto::TrafficClass traffic_class);

/// Opens with O_DIRECT where the file system has it, so that the scheduler sees every transfer and
/// a scrub reads the device and not the kernel's cache.
Result<File> open_direct_file(const std::filesystem::path& path, int flags);

/// Scheduled page transfers on one disk. Thread-safe.
class Disk {
 public:
  explicit Disk(const DiskOptions& options) : options_(options), scheduler_(options.scheduler) {}

  DiskScheduler& get_scheduler() { return scheduler_; }

  /// Fills the page-aligned `pages` at once: call it from a request of the scheduler.
  /// Errors: kCorruption when the file is too short; kIoError.
  Status perform_read(const File& file, uint64_t first_page, MutableByteSpan pages,
                      const DiskFlow& flow);
  /// Reads at once, for the disk's model alone. No traffic counter includes it.
  Status perform_calibration_read(const File& file, PageRange pages);

  /// These wait for their turn. A read is one request; a write is split into several.
  Result<Buffer> read_pages(const File& file, PageRange pages, const DiskFlow& flow);
  Status write_pages(const File& file, uint64_t first_page, ByteSpan pages, const DiskFlow& flow);

 private:
  /// Returns when the emulated disk would finish a request that is submitted at `start_time`.
  TimePoint reserve_emulated_time(uint64_t size_bytes, TimePoint start_time);
  /// Runs the `transfer` of `range`, and returns no sooner than the emulated disk would.
  /// `flow` is null for a calibration read.
  Status run_transfer(const File& file, ByteRange range, const DiskFlow* flow,
                      const std::function<Status()>& transfer);

  const DiskOptions options_;
  Mutex mutex_;
  TimePoint emulated_busy_until_ FIDELIS_GUARDED_BY(mutex_);
  /// The file descriptor and the offset at which the latest transfer ends.
  std::pair<int, uint64_t> end_position_ FIDELIS_GUARDED_BY(mutex_);
  DiskScheduler scheduler_;
};

}  // namespace fidelis
