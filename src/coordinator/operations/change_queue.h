#pragma once

#include <atomic>
#include <cstddef>
#include <functional>

#include "base/mutex.h"
#include "base/time.h"

namespace fidelis {

/// A group commit for catalog events. Concurrent events conflict, so n unserialized changes send up
/// to n * n / 2 transactions to etcd. Thread-safe.
class ChangeQueue {
 public:
  explicit ChangeQueue(Duration max_delay) : max_delay_(max_delay) {}

  /// Runs one `change` at a time, and then waits up to `max_delay` for the queue to drain, so that
  /// the callers can share one announcement. Returns the time at which `change` ended.
  TimePoint run_change(const std::function<void()>& change);

  /// Counts the running change and the queued ones.
  size_t get_pending_count() const { return pending_count_; }

 private:
  const Duration max_delay_;
  Mutex change_mutex_;
  /// Orders the decrements of `pending_count_` with the waits on `condition_`.
  Mutex drain_mutex_;
  ConditionVariable condition_;
  std::atomic<size_t> pending_count_ = 0;
};

}  // namespace fidelis
