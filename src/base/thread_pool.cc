#include "base/thread_pool.h"

#include <sched.h>

#include <algorithm>
#include <exception>
#include <limits>
#include <memory>
#include <tuple>

#include "base/allocation_failure.h"
#include "base/fork_guard.h"
#include "base/process_limits.h"
#include "base/shared_jobs.h"

namespace fidelis {
namespace {

constexpr Duration kWakeTimeout = 10ms;

/// The pool that has started this thread, or null.
thread_local ThreadPool* worker_pool = nullptr;
/// The BlockingScopes of this thread. They nest when it runs a task while it waits.
thread_local unsigned blocking_depth = 0;

/// Appends up to `count` threads to `threads`. Errors: kOutOfMemory.
Status start_threads(size_t count, const auto& function, std::list<std::thread>& threads) {
  return catch_allocation_failure([&] {
    for (size_t index = 0; index < count; ++index) {
      check_address_space(kThreadStackBytes);
      const ForkGuard guard;
      threads.emplace_back(function);
    }
    return Status();
  });
}

}  // namespace

unsigned get_cpu_count() {
  static const uint64_t cgroup_limit = get_cgroup_limits().read_cpu_limit();
  cpu_set_t cpus;
  const bool has_affinity = sched_getaffinity(0, sizeof(cpus), &cpus) == 0;
  return std::min<uint64_t>(has_affinity ? CPU_COUNT(&cpus) : std::thread::hardware_concurrency(),
                            cgroup_limit);
}

unsigned limit_thread_count(unsigned thread_count, size_t memory_limit_bytes) {
  // A thread's scratch memory and heap take about a quarter of this.
  constexpr size_t kLimitBytesPerThread = 32 << 20;
  return std::min<size_t>(thread_count,
                          std::max<size_t>(2, memory_limit_bytes / kLimitBytesPerThread));
}

ThreadPool::BlockingScope::BlockingScope() {
  if (worker_pool == nullptr) return;
  worker_pool->blocking_time_ = Clock::now();
  if (blocking_depth++ == 0) ++worker_pool->blocking_thread_count_;
}

ThreadPool::BlockingScope::~BlockingScope() {
  if (worker_pool != nullptr && --blocking_depth == 0) --worker_pool->blocking_thread_count_;
}

ThreadPool::ThreadPool(unsigned max_thread_count)
    : max_thread_count_(std::max(1U, max_thread_count)) {}

ThreadPool::~ThreadPool() {
  const MutexLock lock(mutex_);
  is_stopping_ = true;
  condition_.notify_all();
  // A running task may submit another, which may start a thread.
  while (true) {
    condition_.wait(mutex_,
                    [this]() FIDELIS_REQUIRES(mutex_) { return unlocked_call_count_ == 0; });
    if (threads_.empty()) return;
    std::thread thread = std::move(threads_.back());
    threads_.pop_back();
    const MutexUnlock unlock(mutex_);
    thread.join();
  }
}

void ThreadPool::submit_task(std::function<void()> task, Duration deferral, const void* owner) {
  const TimePoint now = Clock::now();
  // Allocated and freed outside the lock, for which a scan's control thread would wait.
  TaskQueue new_tasks;
  auto node = new_tasks.extract(new_tasks.emplace(now + deferral, Task{std::move(task), owner}));
  const MutexLock lock(mutex_);
  const bool is_unlimited = max_thread_count_ == std::numeric_limits<unsigned>::max();
  if (is_unlimited && tasks_.size() >= idle_thread_count_ + waking_thread_count_) {
    // Tasks of such a pool may wait for each other, so none may rely on a start that can fail.
    if (!start_threads(1, [this] { run_worker(); }, threads_)) throw std::bad_alloc();
    ++thread_count_;
    ++waking_thread_count_;
  }
  const Task* const queued_task = &node.mapped();
  tasks_.insert(tasks_.end(), std::move(node));
  // Waking a thread takes as long as preparing a task, so the workers wake each other.
  if (waking_thread_count_ == 0) {
    if (wake_workers(1)) return;
    node = reject_task(now + deferral, queued_task);
    if (node) throw std::bad_alloc();
    return;
  }
  if (is_unlimited) wake_workers(1);
  // glibc can lose a notification (its bug 25847), which would stop the pool for good.
  if (notification_count_ > 0 && now > wake_time_ + kWakeTimeout) {
    wake_time_ = now;
    condition_.notify_all();
  }
}

bool ThreadPool::owns_calling_thread() const { return worker_pool == this; }

bool ThreadPool::is_stalled() const {
  return blocking_thread_count_ == max_thread_count_ &&
         Clock::now() >= blocking_time_.load() + kStallTimeout;
}

bool ThreadPool::run_queued_task(const void* owner) {
  const MutexLock lock(mutex_);
  const auto entry =
      std::ranges::find(tasks_, owner, [](const auto& pair) { return pair.second.owner; });
  if (entry == tasks_.end()) return false;
  run_task(tasks_.extract(entry));
  return true;
}

ThreadPool::TaskQueue::node_type ThreadPool::reject_task(TimePoint time, const Task* task) {
  const auto [first, end] = tasks_.equal_range(time);
  const auto entry =
      std::find_if(first, end, [&](const auto& pair) { return &pair.second == task; });
  if (entry == end) return {};
  TaskQueue::node_type rejected = tasks_.extract(entry);
  // The submitters of these tasks relied on the worker that did not start.
  while (thread_count_ == 0 && !tasks_.empty()) run_task(tasks_.extract(tasks_.begin()));
  return rejected;
}

void ThreadPool::run_task(TaskQueue::node_type task) {
  const MutexUnlock unlock(mutex_);
  task.mapped().function();
  task = {};
}

bool ThreadPool::wake_workers(size_t count) {
  count = std::min(count, tasks_.size() - std::min(tasks_.size(), waking_thread_count_));
  const size_t notify_count = std::min(count, idle_thread_count_);
  const size_t start_count = std::min(count - notify_count, max_thread_count_ - thread_count_);
  if (notify_count + start_count == 0) return true;
  idle_thread_count_ -= notify_count;
  notification_count_ += notify_count;
  thread_count_ += start_count;
  waking_thread_count_ += notify_count + start_count;
  wake_time_ = Clock::now();

  ++unlocked_call_count_;
  std::list<std::thread> threads;
  Status status;
  {
    const MutexUnlock unlock(mutex_);
    for (size_t index = 0; index < notify_count; ++index) condition_.notify_one();
    status = start_threads(start_count, [this] { run_worker(); }, threads);
  }
  thread_count_ -= start_count - threads.size();
  waking_thread_count_ -= start_count - threads.size();
  threads_.splice(threads_.end(), threads);
  if (--unlocked_call_count_ == 0 && is_stopping_) condition_.notify_all();
  return status.is_ok();
}

Status ThreadPool::run_parallel(size_t count, const std::function<Status(size_t)>& function) {
  // Shared with pool tasks that may start only after the return, and then find no index left.
  const auto jobs = std::make_shared<SharedJobs>();
  jobs->set_job_count(count);
  const auto run_index = [function = &function](size_t index) { return (*function)(index); };
  // The calling thread can run every index by itself.
  std::ignore = catch_allocation_failure([&] {
    for (size_t index = 1; index < std::min<size_t>(count, max_thread_count_); ++index) {
      submit_task([jobs, run_index] { jobs->run_unclaimed_jobs(run_index); });
    }
    return Status();
  });
  return jobs->finish_jobs(function);
}

ThreadPool& ThreadPool::get_nested_pool() {
  const MutexLock lock(mutex_);
  if (!nested_pool_) nested_pool_ = std::make_unique<ThreadPool>(max_thread_count_);
  return *nested_pool_;
}

void ThreadPool::run_worker() {
  // In the Python module this allocates the thread's exception state. The first throw would do so
  // otherwise, and abort if memory has run out by then.
  [[maybe_unused]] const volatile int exception_count = std::uncaught_exceptions();
  worker_pool = this;
  const MutexLock lock(mutex_);
  while (true) {
    --waking_thread_count_;
    while (!tasks_.empty()) {
      auto node = tasks_.extract(tasks_.begin());
      wake_workers(2);
      run_task(std::move(node));
    }
    ++idle_thread_count_;
    condition_.wait(mutex_, [this]() FIDELIS_REQUIRES(mutex_) {
      return notification_count_ > 0 || is_stopping_;
    });
    if (notification_count_ == 0) break;
    --notification_count_;
  }
  --idle_thread_count_;
  --thread_count_;
}

}  // namespace fidelis
