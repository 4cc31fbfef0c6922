#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <utility>
#include <vector>

#include "base/time.h"

namespace fidelis {

/// Passes results from I/O and worker threads to the reconciler's thread. Thread-safe.
class EventQueue {
 public:
  using Event = std::function<void()>;

  /// The default event only wakes the consumer.
  void post_event(Event event = [] {}) {
    const std::lock_guard lock(mutex_);
    events_.push_back(std::move(event));
    condition_.notify_one();
  }

  /// Returns all events, once there is one or after `timeout`.
  std::vector<Event> take_events(Duration timeout) {
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, timeout, [&] { return !events_.empty(); });
    return std::exchange(events_, {});
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<Event> events_;
};

}  // namespace fidelis
