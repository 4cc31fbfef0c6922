#pragma once

#include <vector>

#include "base/file_operation_monitor.h"
#include "base/periodic_task.h"
#include "rpc/rpc_server.h"

namespace fidelis {

/// Makes a server fail its open calls and refuse new ones while a file operation of its process is
/// stalled. Its keepalives would otherwise hold the callers until their timeouts. Thread-safe.
class DiskWatchdog {
 public:
  /// Construct it before `server` serves, and destroy it after `server` has stopped. `timeout` is
  /// that of FileOperationMonitor. `exempt_methods` use no file and are never refused.
  DiskWatchdog(RpcServer& server, Duration timeout, std::vector<const MethodInfo*> exempt_methods);

  /// Errors: kBusy early in a stall, so that a scan without another source waits; then
  /// kUnavailable.
  Status check_disk() const;

 private:
  void update_status();

  RpcServer& server_;
  const Duration timeout_;
  FileOperationMonitor& monitor_ = FileOperationMonitor::enable_process_monitor();
  mutable Mutex mutex_;
  Status status_ FIDELIS_GUARDED_BY(mutex_);
  PeriodicTask task_;
};

}  // namespace fidelis
