#pragma once

#include <deque>
#include <functional>
#include <future>
#include <memory>

#include "base/task_future.h"

namespace fidelis {

/// Runs tasks on a pool and hands their results to `consume` in submission order, on the thread
/// that calls the methods, so the outcome does not depend on timing. The total cost of the
/// unconsumed tasks is bounded. Not thread-safe. The destructor waits for the tasks.
template <typename T>
class TaskWindow {
 public:
  /// Two tasks are admitted whatever their cost, so that they can overlap. `deferral` is that of
  /// ThreadPool::submit_task().
  TaskWindow(ThreadPool& thread_pool, size_t max_cost, std::function<Status(T)> consume,
             Duration deferral = {})
      : thread_pool_(thread_pool),
        max_cost_(max_cost),
        consume_(std::move(consume)),
        deferral_(deferral) {}
  ~TaskWindow() {
    for (const Task& task : tasks_) task.future.wait();
  }

  /// Each method returns the first error of a task or of `consume`.
  Status submit_task(size_t cost, std::function<Result<T>()> function) {
    while (tasks_.size() >= 2 && total_cost_ + cost > max_cost_) FIDELIS_TRY(consume_oldest());
    tasks_.push_back({start_task(thread_pool_, std::move(function), deferral_), cost});
    total_cost_ += cost;
    return {};
  }

  /// Queues a result that needs no task.
  void add_result(T result) {
    std::promise<Result<T>> promise;
    promise.set_value(std::move(result));
    tasks_.push_back({promise.get_future()});
  }

  Status consume_finished() {
    while (!tasks_.empty() && tasks_.front().future.wait_for(0s) == std::future_status::ready) {
      FIDELIS_TRY(consume_oldest());
    }
    return {};
  }

  Status consume_all() {
    while (!tasks_.empty()) FIDELIS_TRY(consume_oldest());
    return {};
  }

 private:
  struct Task {
    std::future<Result<T>> future;
    size_t cost = 0;
  };

  Status consume_oldest() {
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    total_cost_ -= task.cost;
    return consume_(FIDELIS_TRY(task.future.get()));
  }

  ThreadPool& thread_pool_;
  const size_t max_cost_;
  const std::function<Status(T)> consume_;
  const Duration deferral_;
  std::deque<Task> tasks_;
  size_t total_cost_ = 0;
};

}  // namespace fidelis
