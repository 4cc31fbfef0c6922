#include "base/file_operation_monitor.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <utility>

#include "base/running_clock.h"

namespace fidelis {
namespace {

/// An fsync also waits for the dirty pages of other files.
constexpr int kSyncTimeoutFactor = 3;
constexpr int kMaxTimeoutFactor = 4;
constexpr std::array kKindNames = {"lookup", "stat",  "directory_change", "read",
                                   "write",  "fsync", "append",           "probe"};

/// Null in a client, which may fork while one of its threads would hold the monitor's mutex.
std::atomic<FileOperationMonitor*> process_monitor = nullptr;

}  // namespace

FileOperationMonitor& FileOperationMonitor::enable_process_monitor() {
  // Never destroyed, because threads may use files while the process exits.
  static auto* const monitor = new FileOperationMonitor();
  process_monitor = monitor;
  return *monitor;
}

FileOperationMonitor::Handle FileOperationMonitor::start_operation(
    FileOperationKind kind, const std::filesystem::path& path) {
  const MutexLock lock(mutex_);
  auto& operations = states_[static_cast<size_t>(kind)].pending_operations;
  return operations.insert(operations.end(), {kind, &path, time_});
}

void FileOperationMonitor::finish_operation(Handle operation) {
  const MutexLock lock(mutex_);
  KindState& state = states_[static_cast<size_t>(operation->kind)];
  state.last_end_time = time_;
  state.last_duration = time_ - operation->start_time;
  state.pending_operations.erase(operation);
}

void FileOperationMonitor::advance_time(TimePoint now) {
  const MutexLock lock(mutex_);
  if (now <= last_advance_time_) return;
  time_ += std::min(now - std::exchange(last_advance_time_, now), RunningClock::kMaxStep);
}

std::optional<StalledFileOperation> FileOperationMonitor::find_stalled_operation(
    Duration timeout) const {
  static_assert(kKindNames.size() == std::tuple_size_v<decltype(states_)>);
  const MutexLock lock(mutex_);
  const PendingOperation* stalled = nullptr;
  for (const KindState& state : states_) {
    if (state.pending_operations.empty()) continue;
    const PendingOperation& oldest = state.pending_operations.front();
    Duration progress_timeout =
        oldest.kind == FileOperationKind::kSync ? kSyncTimeoutFactor * timeout : timeout;
    if (oldest.start_time < state.last_end_time + timeout) {
      progress_timeout = std::max(progress_timeout, 2 * state.last_duration);
    }
    const bool is_stalled =
        time_ - std::max(oldest.start_time, state.last_end_time) > progress_timeout ||
        time_ - oldest.start_time > kMaxTimeoutFactor * timeout;
    if (is_stalled && (stalled == nullptr || oldest.start_time < stalled->start_time)) {
      stalled = &oldest;
    }
  }
  if (stalled == nullptr) return std::nullopt;
  return StalledFileOperation{
      fmt::format("operation={} path={}", kKindNames[static_cast<size_t>(stalled->kind)],
                  stalled->path->string()),
      time_ - stalled->start_time};
}

FileOperationScope::FileOperationScope(FileOperationKind kind, const std::filesystem::path& path)
    : monitor_(process_monitor) {
  if (monitor_ != nullptr) operation_ = monitor_->start_operation(kind, path);
}

FileOperationScope::~FileOperationScope() {
  if (monitor_ == nullptr) return;
  const int error_number = errno;
  monitor_->finish_operation(operation_);
  errno = error_number;
}

}  // namespace fidelis
