#pragma once

#include <vector>

#include "base/file_operation_monitor.h"
#include "base/periodic_task.h"
#include "rpc/rpc_server.h"

namespace fidelis {

/// Makes a server refuse new calls while a file operation of its process is stalled, and tell the
/// callers of the open ones. Its keepalives would otherwise hold them until their timeouts.
/// Thread-safe.
class DiskWatchdog {
 public:
  using OpenCallHandler = void (RpcServer::*)();

  /// Construct it before `server` serves, and destroy it after `server` has stopped. `timeout` is
  /// that of FileOperationMonitor. `exempt_methods` use no file and are never refused.
  /// `handle_open_calls` runs at the start of each stall.
  DiskWatchdog(RpcServer& server, Duration timeout, std::vector<const MethodInfo*> exempt_methods,
               OpenCallHandler handle_open_calls = &RpcServer::fail_inadmissible_calls);

  /// Errors: kBusy early in a stall, so that a scan without another source waits; then
  /// kUnavailable.
  Status check_disk() const;

 private:
  void update_status();

  RpcServer& server_;
  const Duration timeout_;
  const OpenCallHandler handle_open_calls_;
  FileOperationMonitor& monitor_ = FileOperationMonitor::enable_process_monitor();
  mutable Mutex mutex_;
  Status status_ FIDELIS_GUARDED_BY(mutex_);
  PeriodicTask task_;
};

}  // namespace fidelis
