#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "base/result.h"
#include "base/time.h"

namespace fidelis {

/// Returns the number of CPUs that this process may run on, at most the CPU quota of its cgroup.
unsigned get_cpu_count();

/// Returns how many of `thread_count` threads `memory_limit_bytes` has room for.
unsigned limit_thread_count(unsigned thread_count, size_t memory_limit_bytes);

/// Runs tasks in submission order. Threads start on demand, so an unused pool costs nothing.
/// Thread-safe. The submitter bounds the queue. The destructor runs the queued tasks and joins.
class ThreadPool {
 public:
  /// Marks code of a task that may wait for another task of the calling thread's pool.
  class BlockingScope {
   public:
    BlockingScope();
    BlockingScope(const BlockingScope&) = delete;
    BlockingScope& operator=(const BlockingScope&) = delete;
    ~BlockingScope();
  };

  static constexpr Duration kStallTimeout = 100ms;

  explicit ThreadPool(unsigned max_thread_count);
  ~ThreadPool();

  /// Queues `task` as if it were submitted `deferral` later. No thread stays idle because of it.
  /// Throws std::bad_alloc, and queues nothing, when it cannot start the thread that `task` needs.
  void submit_task(std::function<void()> task, Duration deferral = {}, const void* owner = nullptr);

  bool owns_calling_thread() const;
  /// Returns whether every thread has been in one BlockingScope for kStallTimeout.
  bool is_stalled() const;
  /// Runs the first queued task of `owner` on the calling thread. Returns false if it has none.
  bool run_queued_task(const void* owner);

  /// Calls `function` for each index below `count` on the pool and on the calling thread, so
  /// calls may nest. Starts no further index after an error, and returns the first one.
  /// A failed allocation in `function` is such an error.
  Status run_parallel(size_t count, const std::function<Status(size_t index)>& function);

  unsigned get_max_thread_count() const { return max_thread_count_; }

  /// Returns a second pool of this size, for the tasks that a task of this one waits for.
  ThreadPool& get_nested_pool();

 private:
  struct Task {
    std::function<void()> function;
    const void* owner;
  };
  using TaskQueue = std::multimap<TimePoint, Task>;

  /// Wakes or starts up to `count` workers, one per task that no waking worker will take. It
  /// releases `mutex_` for the system calls. Returns false if a thread could not start.
  bool wake_workers(size_t count) FIDELIS_REQUIRES(mutex_);
  /// Removes and returns `task`, which was queued for `time`, unless a worker has taken it.
  TaskQueue::node_type reject_task(TimePoint time, const Task* task) FIDELIS_REQUIRES(mutex_);
  void run_task(TaskQueue::node_type task) FIDELIS_REQUIRES(mutex_);
  void run_worker();

  const unsigned max_thread_count_;
  std::atomic<unsigned> blocking_thread_count_ = 0;
  /// When the latest BlockingScope began.
  std::atomic<TimePoint> blocking_time_;
  Mutex mutex_;
  std::unique_ptr<ThreadPool> nested_pool_ FIDELIS_GUARDED_BY(mutex_);
  ConditionVariable condition_;
  TaskQueue tasks_ FIDELIS_GUARDED_BY(mutex_);
  std::list<std::thread> threads_ FIDELIS_GUARDED_BY(mutex_);
  /// Includes the threads that are not in `threads_` yet.
  size_t thread_count_ FIDELIS_GUARDED_BY(mutex_) = 0;
  size_t idle_thread_count_ FIDELIS_GUARDED_BY(mutex_) = 0;
  /// Workers that have been notified or started, and have not looked at the queue yet.
  size_t waking_thread_count_ FIDELIS_GUARDED_BY(mutex_) = 0;
  /// Notifications that no worker has taken yet.
  size_t notification_count_ FIDELIS_GUARDED_BY(mutex_) = 0;
  TimePoint wake_time_ FIDELIS_GUARDED_BY(mutex_);
  /// Calls of wake_workers() that have released the lock.
  size_t unlocked_call_count_ FIDELIS_GUARDED_BY(mutex_) = 0;
  bool is_stopping_ FIDELIS_GUARDED_BY(mutex_) = false;
};

}  // namespace fidelis
