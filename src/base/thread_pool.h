#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace fidelis {

/// Returns the number of CPUs that this process may run on.
unsigned get_cpu_count();

/// Runs tasks in submission order. Threads start on demand, so an unused pool costs nothing.
/// Thread-safe. The submitter bounds the queue. The destructor runs the queued tasks and joins.
class ThreadPool {
 public:
  explicit ThreadPool(unsigned max_thread_count);
  ~ThreadPool();

  /// Queues `task` as if it were submitted `deferral` later. No thread stays idle because of it.
  void submit_task(std::function<void()> task, Duration deferral = {});

  /// Calls `function` for each index below `count` on the pool and on the calling thread, so
  /// calls may nest. Starts no further index after an error, and returns the first one.
  Status run_parallel(size_t count, const std::function<Status(size_t index)>& function);

  unsigned get_max_thread_count() const { return max_thread_count_; }

 private:
  /// Wakes or starts up to `count` workers, one per task that no waking worker will take. It
  /// releases `lock` for the system calls.
  void wake_workers(std::unique_lock<std::mutex>& lock, size_t count);
  void run_worker();

  const unsigned max_thread_count_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::multimap<TimePoint, std::function<void()>> tasks_;
  std::vector<std::thread> threads_;
  /// Includes the threads that are not in `threads_` yet.
  size_t thread_count_ = 0;
  size_t idle_thread_count_ = 0;
  /// Workers that have been notified or started, and have not looked at the queue yet.
  size_t waking_thread_count_ = 0;
  /// Notifications that no worker has taken yet.
  size_t notification_count_ = 0;
  TimePoint wake_time_;
  /// Calls of wake_workers() that have released the lock.
  size_t unlocked_call_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace fidelis
