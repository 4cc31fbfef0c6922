#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "base/time.h"

namespace fidelis {

/// Calls `function` on a thread of its own: at once, then `interval` after each return. The
/// destructor waits for the running call, so declare it after the members that the call uses.
class PeriodicTask {
 public:
  PeriodicTask(Duration interval, std::function<void()> function);
  ~PeriodicTask();

  /// Makes the next call start without waiting for the interval. Thread-safe.
  void trigger_run();

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  bool is_triggered_ = false;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace fidelis
