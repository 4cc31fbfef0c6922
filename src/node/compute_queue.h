#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <string>

#include "base/thread_pool.h"

namespace fidelis {

/// Schedules a node's CPU: users get equal shares, a user's short work runs before their long work,
/// and the queue is bounded. Thread-safe. The destructor runs the queued work.
class ComputeQueue {
 public:
  /// Work that would wait longer is refused, because reading the pages is then faster.
  static constexpr Duration kMaxWait = 500ms;
  /// Shorter work overtakes most of the queue, so it is admitted to one that is longer.
  static constexpr Duration kShortCpuTime = 1ms;
  static constexpr Duration kMaxShortWorkWait = 4 * kMaxWait;

  explicit ComputeQueue(unsigned thread_count) : pool_(thread_count) {}

  /// `cpu_time` is an estimate. Returns false, and drops `work`, if it would wait too long.
  [[nodiscard]] bool submit_work(const std::string& user_name, Duration cpu_time,
                                 std::function<void()> work);

 private:
  struct Work {
    Duration cpu_time;
    std::function<void()> function;
  };
  struct User {
    std::multimap<TimePoint, Work> queue;
    Duration queued_time{};
    /// The CPU time that the user has had, on a scale that all users share.
    Duration virtual_time{};
  };

  void run_next_work();

  std::mutex mutex_;
  /// Those with queued work, or ahead of `virtual_time_`.
  std::map<std::string, User> users_;
  Duration virtual_time_{};
  /// Decaying sums over recent work. Their ratio is high on a slow or shared core.
  Duration estimated_time_ = kShortCpuTime;
  Duration elapsed_time_ = kShortCpuTime;
  ThreadPool pool_;
};

}  // namespace fidelis
