#include "base/thread_pool.h"

#include <sched.h>

#include <algorithm>
#include <memory>

namespace fidelis {
namespace {

/// Shared with pool tasks that may start only after run_parallel() has returned.
struct ParallelLoop {
  size_t count;
  const std::function<Status(size_t)>* function;
  std::mutex mutex;
  std::condition_variable condition;
  size_t next_index = 0;
  size_t running_count = 0;
  Status status;

  void run_indexes() {
    std::unique_lock lock(mutex);
    while (next_index < count && status.is_ok()) {
      const size_t index = next_index++;
      ++running_count;
      lock.unlock();
      Status index_status = (*function)(index);
      lock.lock();
      if (status.is_ok()) status = std::move(index_status);
      --running_count;
    }
    if (running_count == 0) condition.notify_all();
  }
};

}  // namespace

unsigned get_cpu_count() {
  cpu_set_t cpus;
  if (sched_getaffinity(0, sizeof(cpus), &cpus) != 0) return std::thread::hardware_concurrency();
  return CPU_COUNT(&cpus);
}

ThreadPool::ThreadPool(unsigned max_thread_count)
    : max_thread_count_(std::max(1U, max_thread_count)) {}

ThreadPool::~ThreadPool() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  condition_.notify_all();
  // A running task may submit another, which may start a thread.
  while (!threads_.empty()) {
    std::thread thread = std::move(threads_.back());
    threads_.pop_back();
    lock.unlock();
    thread.join();
    lock.lock();
  }
}

void ThreadPool::submit_task(std::function<void()> task, Duration deferral) {
  const std::lock_guard lock(mutex_);
  tasks_.emplace_hint(tasks_.end(), Clock::now() + deferral, std::move(task));
  if (tasks_.size() > idle_thread_count_ && threads_.size() < max_thread_count_) {
    threads_.emplace_back([this] { run_worker(); });
  } else {
    condition_.notify_one();
  }
}

Status ThreadPool::run_parallel(size_t count, const std::function<Status(size_t)>& function) {
  const auto loop = std::make_shared<ParallelLoop>();
  loop->count = count;
  loop->function = &function;
  for (size_t index = 1; index < std::min<size_t>(count, max_thread_count_); ++index) {
    submit_task([loop] { loop->run_indexes(); });
  }
  loop->run_indexes();
  std::unique_lock lock(loop->mutex);
  loop->condition.wait(lock, [&] { return loop->running_count == 0; });
  return loop->status;
}

void ThreadPool::run_worker() {
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_thread_count_;
    condition_.wait(lock, [this] { return is_stopping_ || !tasks_.empty(); });
    --idle_thread_count_;
    if (tasks_.empty()) return;
    std::function<void()> task = std::move(tasks_.extract(tasks_.begin()).mapped());
    lock.unlock();
    task();
    task = nullptr;
    lock.lock();
  }
}

}  // namespace fidelis
