#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <vector>

#include "base/mutex.h"
#include "base/thread_pool.h"
#include "base/time.h"

namespace fidelis {

/// The event queue of a scan's control thread. All fetch and pipeline state belongs to that
/// thread, so it needs no locks. Other threads share ownership of the queue, and what they post
/// after the scan has ended is dropped.
class EventLoop : public std::enable_shared_from_this<EventLoop> {
 public:
  virtual ~EventLoop() = default;

  /// Thread-safe.
  void post_event(std::function<void()> event);

  /// Makes the current or the next wait_for_event() return. Thread-safe; allocates nothing.
  void wake_thread();

  /// Returns when an event is queued, or at `deadline` if there is one.
  void wait_for_event(std::optional<TimePoint> deadline);
  /// Throws std::bad_alloc once a task or post_event() has failed to allocate memory.
  void run_events();

  /// Drops the queued events and all later ones.
  void close_queue();
  /// close_queue() requests its stop. For the CoordinatorCallScope of a task.
  std::stop_token get_stop_token() const { return stop_source_.get_token(); }

  /// Sets the share of the scan's output that is complete. Thread-safe.
  void record_progress(double fraction) { progress_fraction_ = fraction; }

  /// Call it before the first task, on the thread that waits for the scan. If that thread runs a
  /// task of another loop, or is a worker of the client's `thread_pool`, its pool may have no
  /// thread left, so all tasks go to the nested pool.
  void register_waiting_thread(ThreadPool& thread_pool);

  /// Queues `task` behind those of scans that need less further CPU time, so that a lookup does not
  /// wait for an export. The loop lives until the task has run.
  virtual void submit_task(ThreadPool& thread_pool, std::function<void()> task);

  /// Runs one queued task on the calling thread if tasks of other loops, which may be waiting for
  /// this one, have stalled `thread_pool`. Returns when to call it again.
  TimePoint run_stalled_task(ThreadPool& thread_pool);

  /// Runs `task` as submit_task() does, then `callback` with its result as an event. `task` may
  /// outlive the scan, so it must own what it uses.
  template <typename Task, typename Callback>
  void offload_task(ThreadPool& thread_pool, Task task, Callback callback) {
    submit_task(thread_pool,
                [this, task = std::move(task), callback = std::move(callback)]() mutable {
                  post_event([callback = std::move(callback), result = task()]() mutable {
                    callback(std::move(result));
                  });
                });
  }

 private:
  void record_failed_allocation();
  ThreadPool& select_pool(ThreadPool& thread_pool) const {
    return nested_pool_ != nullptr ? *nested_pool_ : thread_pool;
  }

  ThreadPool* nested_pool_ = nullptr;
  std::stop_source stop_source_;
  Mutex mutex_;
  ConditionVariable condition_;
  std::vector<std::function<void()>> events_ FIDELIS_GUARDED_BY(mutex_);
  bool is_closed_ FIDELIS_GUARDED_BY(mutex_) = false;
  bool is_woken_ FIDELIS_GUARDED_BY(mutex_) = false;
  std::atomic<bool> has_failed_allocation_ = false;
  std::atomic<size_t> running_task_count_ = 0;
  std::atomic<double> progress_fraction_ = 0;
  std::atomic<Duration::rep> task_ticks_ = 0;
};

/// Returns a callback that calls `function(*owner, arguments...)` unless `owner` has been
/// destroyed. It is how destroying an asynchronous operation cancels it.
template <typename Owner, typename Function>
auto bind_weakly(Owner& owner, Function function) {
  return [weak_owner = owner.weak_from_this(),
          function = std::move(function)]<typename... Arguments>(Arguments&&... arguments) {
    if (const auto locked = weak_owner.lock()) {
      std::invoke(function, *locked, std::forward<Arguments>(arguments)...);
    }
  };
}

}  // namespace fidelis
