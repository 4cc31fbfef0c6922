#include "rpc/disk_watchdog.h"

#include <algorithm>

#include "base/log.h"

namespace fidelis {
namespace {

constexpr Duration kCheckInterval = 250ms;
constexpr Duration kMaxBusyDuration = 120s;

}  // namespace

DiskWatchdog::DiskWatchdog(RpcServer& server, Duration timeout,
                           std::vector<const MethodInfo*> exempt_methods,
                           OpenCallHandler handle_open_calls)
    : server_(server),
      timeout_(timeout),
      handle_open_calls_(handle_open_calls),
      task_(kCheckInterval, [this] { update_status(); }) {
  server.set_admission_check(
      [this, exempt_methods = std::move(exempt_methods)](const MethodInfo& method) {
        return std::ranges::count(exempt_methods, &method) != 0 ? Status() : check_disk();
      });
}

Status DiskWatchdog::check_disk() const {
  const MutexLock lock(mutex_);
  return status_;
}

void DiskWatchdog::update_status() {
  monitor_.advance_time(Clock::now());
  Status status;
  if (const auto stalled = monitor_.find_stalled_operation(timeout_)) {
    status =
        make_error(stalled->age < kMaxBusyDuration ? ErrorCode::kBusy : ErrorCode::kUnavailable,
                   "the server's disk is stalled: {}", stalled->description);
  }
  MutexLock lock(mutex_);
  if (std::exchange(status_, status).is_ok() == status.is_ok()) return;
  lock.unlock();
  if (status) return log_info("the disk completes operations again");
  // This comes first, because the log may be on the same disk.
  (server_.*handle_open_calls_)();
  log_error("refusing calls: {}", status.get_error().message);
}

}  // namespace fidelis
