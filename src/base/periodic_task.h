#pragma once

#include <condition_variable>
#include <functional>
#include <thread>

#include "base/mutex.h"
#include "base/time.h"

namespace fidelis {

/// Calls `function` on a thread of its own: at once, then `interval` after each return. The
/// destructor waits for the running call, so declare it after the members that the call uses.
class PeriodicTask {
 public:
  PeriodicTask(Duration interval, std::function<void()> function);

  /// Makes the next call start without waiting for the interval. Thread-safe.
  void trigger_run();

 private:
  Mutex mutex_;
  std::condition_variable_any condition_;
  bool is_triggered_ FIDELIS_GUARDED_BY(mutex_) = false;
  std::jthread thread_;
};

}  // namespace fidelis
