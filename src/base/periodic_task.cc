#include "base/periodic_task.h"

namespace fidelis {

PeriodicTask::PeriodicTask(Duration interval, std::function<void()> function)
    : thread_([this, interval, function = std::move(function)] {
        std::unique_lock lock(mutex_);
        while (!is_stopping_) {
          is_triggered_ = false;
          lock.unlock();
          function();
          lock.lock();
          condition_.wait_for(lock, interval, [this] { return is_triggered_ || is_stopping_; });
        }
      }) {}

PeriodicTask::~PeriodicTask() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_all();
  thread_.join();
}

void PeriodicTask::trigger_run() {
  const std::lock_guard lock(mutex_);
  is_triggered_ = true;
  condition_.notify_all();
}

}  // namespace fidelis
