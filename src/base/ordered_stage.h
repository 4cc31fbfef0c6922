#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <new>
#include <optional>
#include <utility>

#include "base/allocation_failure.h"
#include "base/mutex.h"
#include "base/thread_pool.h"

namespace fidelis {

enum class ResultOrder : uint8_t { kSubmission, kCompletion };

/// Runs tasks in parallel and returns their results in order. One thread submits and one takes,
/// which may be the same; the other methods are thread-safe. The submitter bounds the number of
/// tasks, as TaskWindow does. The destructor does not wait: call drain_tasks() first, unless the
/// tasks own what they use.
template <typename T>
class OrderedStage {
 public:
  /// Queues a task on some thread, or throws std::bad_alloc and queues nothing.
  using Executor = std::function<void(std::function<void()>)>;

  OrderedStage(Executor executor, ResultOrder order)
      : executor_(std::move(executor)), state_(std::make_shared<State>(order)) {}
  /// `deferral` is that of ThreadPool::submit_task(). take_result() and drain_tasks() run the
  /// queued tasks themselves on a worker of `thread_pool`, and while the pool is stalled.
  explicit OrderedStage(ThreadPool& thread_pool, Duration deferral = {})
      : OrderedStage(nullptr, ResultOrder::kSubmission) {
    thread_pool_ = &thread_pool;
    executor_ = [&thread_pool, deferral, owner = state_.get()](std::function<void()> task) {
      thread_pool.submit_task(std::move(task), deferral, owner);
    };
  }

  /// A failure to allocate memory or to start a thread becomes the task's result. The captures of
  /// `function` are released before its result can be taken.
  void submit_task(std::function<Result<T>()> function) {
    const uint64_t task_index = state_->submitted_count++;
    const Status status = catch_allocation_failure([&] {
      executor_([state = state_, task_index, function = std::move(function)]() mutable {
        Result<T> result =
            catch_allocation_failure([&] { return std::exchange(function, nullptr)(); });
        state->finish_task(task_index, std::move(result));
      });
      return Status();
    });
    if (!status) state_->finish_task(task_index, status.get_error());
  }

  /// Queues a result that needs no task.
  void add_result(Result<T> result) {
    state_->finish_task(state_->submitted_count++, std::move(result));
  }

  uint64_t get_submitted_count() const { return state_->submitted_count; }

  /// Declares that no more tasks follow.
  void close_stage() {
    const MutexLock lock(state_->mutex);
    state_->is_closed = true;
    state_->condition.notify_all();
  }

  /// Makes take_result() return `error` from now on, ahead of any result. Keeps the first error.
  /// The queued tasks still run; they can check get_status().
  void fail_stage(const Error& error) {
    const MutexLock lock(state_->mutex);
    state_->record_error(error);
    state_->condition.notify_all();
  }

  /// Returns the error of fail_stage(), or of a failure to store a result.
  Status get_status() const {
    if (!state_->has_failed) return {};
    const MutexLock lock(state_->mutex);
    return state_->status;
  }

  /// Returns whether take_result() would return without waiting.
  bool is_ready() const {
    const MutexLock lock(state_->mutex);
    return state_->is_ready();
  }

  /// Waits until is_ready(), at most until `deadline`, and returns it.
  bool wait_for_result(TimePoint deadline) {
    State& state = *state_;
    const MutexLock lock(state.mutex);
    return state.condition.wait_until(
        state.mutex, deadline, [&]() FIDELIS_REQUIRES(state.mutex) { return state.is_ready(); });
  }

  /// Waits until every task has finished, at most until `deadline`, and returns whether they have.
  bool wait_for_tasks(TimePoint deadline) {
    State& state = *state_;
    const MutexLock lock(state.mutex);
    return state.condition.wait_until(
        state.mutex, deadline, [&]() FIDELIS_REQUIRES(state.mutex) { return state.is_idle(); });
  }

  /// Waits for the next result. Returns nothing after the last one of a closed stage.
  std::optional<Result<T>> take_result() {
    run_blocked_tasks(&OrderedStage::wait_for_result);
    State& state = *state_;
    const MutexLock lock(state.mutex);
    state.condition.wait(state.mutex,
                         [&]() FIDELIS_REQUIRES(state.mutex) { return state.is_ready(); });
    if (!state.status) return Result<T>(state.status.get_error());
    if (!state.has_next_result()) return std::nullopt;
    ++state.taken_count;
    return std::move(state.results.extract(state.results.begin()).mapped());
  }

  /// Waits until every task has finished, and drops the results. Submit nothing meanwhile.
  void drain_tasks() {
    run_blocked_tasks(&OrderedStage::wait_for_tasks);
    State& state = *state_;
    const MutexLock lock(state.mutex);
    state.condition.wait(state.mutex,
                         [&]() FIDELIS_REQUIRES(state.mutex) { return state.is_idle(); });
    state.results.clear();
    state.taken_count = state.finished_count;
  }

 private:
  /// Every worker of the pool may be waiting for this stage, or for another one.
  void run_blocked_tasks(bool (OrderedStage::*wait_until)(TimePoint)) {
    if (thread_pool_ == nullptr) return;
    for (TimePoint deadline; !(this->*wait_until)(deadline);) {
      const bool has_run = (thread_pool_->owns_calling_thread() || thread_pool_->is_stalled()) &&
                           thread_pool_->run_queued_task(state_.get());
      deadline = has_run ? TimePoint() : Clock::now() + (ThreadPool::kStallTimeout / 2);
    }
  }

  /// Shared with the tasks, which notify after the unlock, when the stage may be gone.
  struct State {
    explicit State(ResultOrder result_order) : order(result_order) {}

    void finish_task(uint64_t task_index, Result<T> result) {
      MutexLock lock(mutex);
      try {
        results.emplace(task_index, std::move(result));
      } catch (const std::bad_alloc&) {
        record_error(make_allocation_error());
        // Before the task counts as finished, because the result may refer to the stage's owner.
        const Result<T> dropped_result = std::move(result);
      }
      const bool must_notify = ++finished_count == submitted_count || is_ready();
      lock.unlock();
      if (must_notify) condition.notify_all();
    }

    void record_error(const Error& error) FIDELIS_REQUIRES(mutex) {
      if (status) status = error;
      has_failed = true;
    }

    bool has_next_result() const FIDELIS_REQUIRES(mutex) {
      return !results.empty() &&
             (order == ResultOrder::kCompletion || results.begin()->first == taken_count);
    }

    bool is_ready() const FIDELIS_REQUIRES(mutex) {
      return !status || has_next_result() || (is_closed && taken_count == submitted_count);
    }

    bool is_idle() const FIDELIS_REQUIRES(mutex) { return finished_count == submitted_count; }

    const ResultOrder order;
    /// These two are atomic, so that the submitter never waits for the lock.
    std::atomic<uint64_t> submitted_count = 0;
    std::atomic<bool> has_failed = false;
    Mutex mutex;
    ConditionVariable condition;
    std::map<uint64_t, Result<T>> results FIDELIS_GUARDED_BY(mutex);
    uint64_t finished_count FIDELIS_GUARDED_BY(mutex) = 0;
    uint64_t taken_count FIDELIS_GUARDED_BY(mutex) = 0;
    bool is_closed FIDELIS_GUARDED_BY(mutex) = false;
    Status status FIDELIS_GUARDED_BY(mutex);
  };

  ThreadPool* thread_pool_ = nullptr;
  Executor executor_;
  std::shared_ptr<State> state_;
};

}  // namespace fidelis
