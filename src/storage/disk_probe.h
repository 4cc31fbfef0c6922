#pragma once

#include <atomic>
#include <filesystem>
#include <variant>

#include "base/periodic_task.h"
#include "base/shared_request.h"

namespace fidelis {

/// Periodically reads the first page of a file from the device, so that FileOperationMonitor also
/// detects the hang of an idle disk. It bypasses the disk scheduler. Thread-safe.
class DiskProbe {
 public:
  explicit DiskProbe(const std::filesystem::path& data_directory);

  /// Blocks until the device has answered a new read, even with an error. After two slow reads in a
  /// row, the second also counts for twice the shorter duration, so that a caller with a short
  /// timeout succeeds on retry. A single one may be a stall of a failing disk.
  void wait_for_response();
  void record_write_failure() { has_write_failure_ = true; }
  /// Errors: kUnavailable while reads fail, if a write has failed since the last successful read.
  Status check_disk() const;
  const std::filesystem::path& get_path() const { return path_; }

 private:
  Status read_first_page();

  const std::filesystem::path path_;
  std::atomic<TimePoint> valid_until_{};
  std::atomic<bool> has_read_failure_ = false;
  std::atomic<bool> has_write_failure_ = false;
  /// Only `shared_read_` uses it.
  Duration last_duration_{};
  SharedRequest<std::monostate> shared_read_;
  PeriodicTask task_;
};

}  // namespace fidelis
