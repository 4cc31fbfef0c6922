#include "executor/event_loop.h"

#include <new>

#include "executor/tuning.h"

namespace fidelis {
namespace {

/// The pool whose task this thread runs for some loop, or null.
thread_local ThreadPool* current_task_pool = nullptr;

}  // namespace

void EventLoop::post_event(std::function<void()> event) {
  try {
    const MutexLock lock(mutex_);
    if (is_closed_) return;
    events_.push_back(std::move(event));
  } catch (const std::bad_alloc&) {
    record_failed_allocation();
  }
  condition_.notify_one();
}

void EventLoop::wake_thread() {
  {
    const MutexLock lock(mutex_);
    is_woken_ = true;
  }
  condition_.notify_one();
}

void EventLoop::record_failed_allocation() {
  has_failed_allocation_ = true;
  wake_thread();
}

void EventLoop::wait_for_event(std::optional<TimePoint> deadline) {
  const MutexLock lock(mutex_);
  const auto has_event = [this]()
                             FIDELIS_REQUIRES(mutex_) { return is_woken_ || !events_.empty(); };
  if (deadline) {
    condition_.wait_until(mutex_, *deadline, has_event);
  } else {
    condition_.wait(mutex_, has_event);
  }
}

void EventLoop::run_events() {
  std::vector<std::function<void()>> events;
  {
    const MutexLock lock(mutex_);
    events.swap(events_);
    is_woken_ = false;
  }
  if (has_failed_allocation_) throw std::bad_alloc();
  for (const auto& event : events) event();
}

void EventLoop::register_waiting_thread(ThreadPool& thread_pool) {
  if (current_task_pool != nullptr) {
    nested_pool_ = &current_task_pool->get_nested_pool();
  } else if (thread_pool.owns_calling_thread()) {
    nested_pool_ = &thread_pool.get_nested_pool();
  }
}

void EventLoop::submit_task(ThreadPool& thread_pool, std::function<void()> task) {
  // Before its first output, a scan is taken to need as much time again.
  const double fraction = progress_fraction_;
  const double remaining_seconds =
      convert_to_seconds(Duration(task_ticks_)) * (fraction > 0 ? (1 - fraction) / fraction : 1);
  const double deferral_seconds = std::min(convert_to_seconds(tuning::kMaxDeferral),
                                           tuning::kDeferralFraction * remaining_seconds);
  ThreadPool* const pool = &select_pool(thread_pool);
  pool->submit_task(
      [loop = shared_from_this(), pool, task = std::move(task)] {
        const TimePoint start_time = Clock::now();
        ThreadPool* const previous_pool = std::exchange(current_task_pool, pool);
        ++loop->running_task_count_;
        try {
          task();
        } catch (const std::bad_alloc&) {
          loop->record_failed_allocation();
        }
        --loop->running_task_count_;
        current_task_pool = previous_pool;
        loop->task_ticks_ += (Clock::now() - start_time).count();
      },
      convert_from_seconds(deferral_seconds), this);
}

TimePoint EventLoop::run_stalled_task(ThreadPool& thread_pool) {
  constexpr Duration kStalledPollInterval = 1ms;
  ThreadPool& pool = select_pool(thread_pool);
  const TimePoint now = Clock::now();
  if (!pool.is_stalled() || running_task_count_ > 0) return now + (ThreadPool::kStallTimeout / 2);
  return pool.run_queued_task(this) ? now : now + kStalledPollInterval;
}

void EventLoop::close_queue() {
  std::vector<std::function<void()>> dropped_events;
  {
    const MutexLock lock(mutex_);
    is_closed_ = true;
    dropped_events.swap(events_);
  }
  stop_source_.request_stop();
}

}  // namespace fidelis
