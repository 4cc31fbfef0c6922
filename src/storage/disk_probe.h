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
  explicit DiskProbe(std::filesystem::path path);

  /// Blocks until the device has answered a new read, even with an error. A slow read also counts
  /// for twice its duration after its end, so that a caller with a short timeout succeeds on retry.
  void wait_for_response();

 private:
  void read_first_page();

  const std::filesystem::path path_;
  std::atomic<TimePoint> valid_until_{};
  SharedRequest<std::monostate> shared_read_;
  PeriodicTask task_;
};

}  // namespace fidelis
