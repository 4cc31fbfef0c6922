#pragma once

#include <condition_variable>
#include <mutex>

namespace fidelis {

/// Bounds the memory of concurrent tasks. Thread-safe.
class MemoryBudget {
 public:
  explicit MemoryBudget(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  /// Holds `size_bytes` of a budget. The constructor waits until they fit or nothing else is held,
  /// so a thread must not hold two reservations of one budget.
  class Reservation {
   public:
    Reservation(MemoryBudget& budget, size_t size_bytes)
        : budget_(budget), size_bytes_(size_bytes) {
      std::unique_lock lock(budget.mutex_);
      budget.condition_.wait(lock, [&] {
        return budget.used_bytes_ == 0 || budget.used_bytes_ + size_bytes <= budget.capacity_bytes_;
      });
      budget.used_bytes_ += size_bytes;
    }
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation() {
      const std::lock_guard lock(budget_.mutex_);
      budget_.used_bytes_ -= size_bytes_;
      budget_.condition_.notify_all();
    }

   private:
    MemoryBudget& budget_;
    const size_t size_bytes_;
  };

 private:
  const size_t capacity_bytes_;
  std::mutex mutex_;
  std::condition_variable condition_;
  size_t used_bytes_ = 0;
};

}  // namespace fidelis
