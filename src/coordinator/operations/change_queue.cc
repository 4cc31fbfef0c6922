#include "coordinator/operations/change_queue.h"

namespace fidelis {

TimePoint ChangeQueue::run_change(const std::function<void()>& change) {
  ++pending_count_;
  {
    const MutexLock lock(change_mutex_);
    change();
  }
  const TimePoint end_time = Clock::now();
  const MutexLock lock(drain_mutex_);
  if (--pending_count_ == 0) condition_.notify_all();
  condition_.wait_until(drain_mutex_, end_time + max_delay_,
                        [this] { return pending_count_ == 0; });
  return end_time;
}

}  // namespace fidelis
