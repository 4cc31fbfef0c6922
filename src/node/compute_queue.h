#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/fair_queue.h"
#include "base/mutex.h"
#include "base/thread_pool.h"

namespace fidelis {

/// Schedules a node's CPU: users get equal shares, and a user's short work runs before their long
/// work. Thread-safe. The destructor runs the queued
/// work.
class ComputeQueue {
 public:
  /// The threads' nice value is `nice_increment` above the process's.
  explicit ComputeQueue(unsigned thread_count, int nice_increment = 0)
      : nice_increment_(nice_increment), pool_(thread_count) {}

  /// Whether work of about `cpu_time` would wait so long that the user is faster with its pages.
  bool is_congested(const std::string& user_name, Duration cpu_time) const;

  /// The caller bounds the queue.
  void submit_work(const std::string& user_name, Duration cpu_time, std::function<void()> work);

 private:
  struct Work {
    /// The estimated CPU time, in seconds.
    double cost;
    std::function<void()> function;
  };
  class UserQueue {
   public:
    using Item = Work;

    void push_item(Work work);
    Work pop_item() { return std::move(work_.extract(work_.begin()).mapped()); }

   private:
    std::multimap<TimePoint, Work> work_;
  };

  void run_next_work();

  const int nice_increment_;
  mutable Mutex mutex_;
  FairQueue<std::string, UserQueue> users_ FIDELIS_GUARDED_BY(mutex_);
  /// Decaying sums over recent work. Their ratio is high on a slow or shared core.
  Duration estimated_time_ FIDELIS_GUARDED_BY(mutex_) = 1ms;
  Duration elapsed_time_ FIDELIS_GUARDED_BY(mutex_) = 1ms;
  ThreadPool pool_;
};

}  // namespace fidelis
