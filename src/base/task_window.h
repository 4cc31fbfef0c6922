#pragma once

#include <deque>
#include <functional>

#include "base/ordered_stage.h"

namespace fidelis {

/// Drives an OrderedStage from one thread: it bounds the total cost of the unconsumed tasks, and
/// hands their results to `consume` in submission order, on the thread that calls the methods. So
/// the outcome does not depend on timing. Not thread-safe. The destructor waits for the tasks.
template <typename T>
class TaskWindow {
 public:
  /// Two tasks are admitted whatever their cost, so that they can overlap. `deferral` is that of
  /// ThreadPool::submit_task().
  TaskWindow(ThreadPool& thread_pool, size_t max_cost, std::function<Status(T)> consume,
             Duration deferral = {})
      : stage_(thread_pool, deferral), max_cost_(max_cost), consume_(std::move(consume)) {}
  ~TaskWindow() { stage_.drain_tasks(); }

  /// Each method returns the first error of a task or of `consume`.
  Status submit_task(size_t cost, std::function<Result<T>()> function) {
    while (costs_.size() >= 2 && total_cost_ + cost > max_cost_) FIDELIS_TRY(consume_oldest());
    costs_.push_back(cost);
    total_cost_ += cost;
    stage_.submit_task(std::move(function));
    return {};
  }

  /// Queues a result that needs no task.
  void add_result(T result) {
    costs_.push_back(0);
    stage_.add_result(std::move(result));
  }

  Status consume_finished() {
    while (!costs_.empty() && stage_.is_ready()) FIDELIS_TRY(consume_oldest());
    return {};
  }

  Status consume_all() {
    while (!costs_.empty()) FIDELIS_TRY(consume_oldest());
    return {};
  }

 private:
  Status consume_oldest() {
    total_cost_ -= costs_.front();
    costs_.pop_front();
    Result<T> result = *stage_.take_result();
    return consume_(FIDELIS_TRY(result));
  }

  OrderedStage<T> stage_;
  const size_t max_cost_;
  const std::function<Status(T)> consume_;
  /// Of the unconsumed tasks.
  std::deque<size_t> costs_;
  size_t total_cost_ = 0;
};

}  // namespace fidelis
