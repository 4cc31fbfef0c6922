#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "base/mutex.h"

namespace fidelis {

/// Bounds the bytes that concurrent work holds. Any size fits while nothing is reserved, so an item
/// larger than the capacity runs alone. Thread-safe; only wait_for_bytes() blocks or takes a lock.
/// It must outlive its reservations.
class ByteBudget {
  struct Releaser {
    uint64_t size_bytes;
    void operator()(ByteBudget* budget) const { budget->release_bytes(size_bytes); }
  };

 public:
  /// Holds bytes until it is destroyed or reset. Null holds none.
  using Reservation = std::unique_ptr<ByteBudget, Releaser>;

  explicit ByteBudget(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  /// Existing reservations stay, also if they exceed `capacity_bytes`.
  void set_capacity(uint64_t capacity_bytes);
  uint64_t get_used_bytes() const { return used_bytes_; }
  bool has_room(uint64_t size_bytes) const { return is_within_capacity(used_bytes_, size_bytes); }

  /// Succeeds also beyond the capacity. For work whose size is known only once it has started.
  [[nodiscard]] Reservation reserve_bytes(uint64_t size_bytes);
  /// Returns null unless `size_bytes` fit.
  [[nodiscard]] Reservation try_reserve_bytes(uint64_t size_bytes);
  /// Waits until `size_bytes` fit, so the calling thread must hold no other reservation.
  [[nodiscard]] Reservation wait_for_bytes(uint64_t size_bytes);

 private:
  bool is_within_capacity(uint64_t used_bytes, uint64_t size_bytes) const {
    return used_bytes == 0 || used_bytes + size_bytes <= capacity_bytes_;
  }
  void release_bytes(uint64_t size_bytes);
  void notify_waiters();

  std::atomic<uint64_t> capacity_bytes_;
  std::atomic<uint64_t> used_bytes_ = 0;
  std::atomic<size_t> waiter_count_ = 0;
  /// Orders a waiter's check before or after a notification.
  Mutex mutex_;
  ConditionVariable condition_;
};

}  // namespace fidelis
