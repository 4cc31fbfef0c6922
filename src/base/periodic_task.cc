#include "base/periodic_task.h"

namespace fidelis {

PeriodicTask::PeriodicTask(Duration interval, std::function<void()> function)
    : thread_([this, interval, function = std::move(function)](const std::stop_token& stop_token) {
        while (!stop_token.stop_requested()) {
          function();
          const MutexLock lock(mutex_);
          condition_.wait_for(mutex_, stop_token, interval,
                              [this]() FIDELIS_REQUIRES(mutex_) { return is_triggered_; });
          is_triggered_ = false;
        }
      }) {}

void PeriodicTask::trigger_run() {
  const MutexLock lock(mutex_);
  is_triggered_ = true;
  condition_.notify_all();
}

}  // namespace fidelis
