#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "base/mutex.h"
#include "base/time.h"

namespace fidelis {

/// Passes results from I/O and worker threads to the reconciler's thread. Thread-safe.
class EventQueue {
 public:
  using Event = std::function<void()>;

  /// The default event only wakes the consumer.
  void post_event(Event event = [] {}) {
    const MutexLock lock(mutex_);
    events_.push_back(std::move(event));
    condition_.notify_one();
  }

  /// Returns all events, once there is one or after `timeout`.
  std::vector<Event> take_events(Duration timeout) {
    const MutexLock lock(mutex_);
    condition_.wait_for(mutex_, timeout,
                        [&]() FIDELIS_REQUIRES(mutex_) { return !events_.empty(); });
    return std::exchange(events_, {});
  }

 private:
  Mutex mutex_;
  ConditionVariable condition_;
  std::vector<Event> events_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace fidelis
