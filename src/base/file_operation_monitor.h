#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <list>
#include <optional>
#include <string>

#include "base/mutex.h"
#include "base/time.h"

namespace fidelis {

/// Each kind is assessed separately: a disk's writes may hang while its reads complete, and the
/// kernel's caches answer lookups without the disk.
enum class FileOperationKind : uint8_t {
  kLookup,
  /// `stat` and its relatives.
  kStatus,
  kDirectoryChange,
  kRead,
  kWrite,
  kSync,
  /// Includes the wait for the other writers of a log.
  kLogAppend,
  kProbe,
};

struct StalledFileOperation {
  /// The kind and the path.
  std::string description;
  Duration age;
};

/// Tells hung file operations from slow ones (docs/internals/failover.md). Its time advances only
/// through advance_time(). Thread-safe.
class FileOperationMonitor {
 public:
  struct PendingOperation {
    FileOperationKind kind;
    const std::filesystem::path* path;
    Duration start_time;
  };
  using Handle = std::list<PendingOperation>::const_iterator;

  /// Returns the monitor of FileOperationScope, which records nothing before the first call.
  static FileOperationMonitor& enable_process_monitor();

  /// `path` must stay valid until finish_operation().
  Handle start_operation(FileOperationKind kind, const std::filesystem::path& path);
  void finish_operation(Handle operation);
  /// Adds the time since the previous call, but at most RunningClock::kMaxStep: a process that was
  /// paused or had no CPU has learned nothing about its disk.
  void advance_time(TimePoint now);

  /// Returns the oldest stalled operation. An operation is stalled if no other of its kind has
  /// completed during its last `timeout`, or if it has taken 4 times `timeout`. An fsync, and an
  /// operation that follows a slow one, get more time within that limit.
  std::optional<StalledFileOperation> find_stalled_operation(Duration timeout) const;

 private:
  struct KindState {
    /// Oldest first.
    std::list<PendingOperation> pending_operations;
    /// Of the operation that completed last.
    Duration last_end_time{};
    Duration last_duration{};
  };

  mutable Mutex mutex_;
  TimePoint last_advance_time_ FIDELIS_GUARDED_BY(mutex_);
  Duration time_ FIDELIS_GUARDED_BY(mutex_){};
  std::array<KindState, static_cast<size_t>(FileOperationKind::kProbe) + 1> states_
      FIDELIS_GUARDED_BY(mutex_);
};

/// Reports the blocking system calls of its scope to the process's monitor. Preserves errno.
class FileOperationScope {
 public:
  FileOperationScope(FileOperationKind kind,
                     const std::filesystem::path& path [[clang::lifetimebound]]);
  FileOperationScope(const FileOperationScope&) = delete;
  FileOperationScope& operator=(const FileOperationScope&) = delete;
  ~FileOperationScope();

 private:
  FileOperationMonitor* const monitor_;
  FileOperationMonitor::Handle operation_;
};

}  // namespace fidelis
