#include "base/byte_budget.h"

namespace fidelis {

void ByteBudget::set_capacity(uint64_t capacity_bytes) {
  capacity_bytes_ = capacity_bytes;
  notify_waiters();
}

ByteBudget::Reservation ByteBudget::reserve_bytes(uint64_t size_bytes) {
  used_bytes_ += size_bytes;
  return {this, {size_bytes}};
}

ByteBudget::Reservation ByteBudget::try_reserve_bytes(uint64_t size_bytes) {
  for (uint64_t used_bytes = used_bytes_; is_within_capacity(used_bytes, size_bytes);) {
    if (used_bytes_.compare_exchange_weak(used_bytes, used_bytes + size_bytes))
      return {this, {size_bytes}};
  }
  return {nullptr, {0}};
}

ByteBudget::Reservation ByteBudget::wait_for_bytes(uint64_t size_bytes) {
  Reservation reservation(nullptr, {0});
  const MutexLock lock(mutex_);
  // Counted before the check, so that a release after the check sees the waiter.
  ++waiter_count_;
  condition_.wait(mutex_, [&] { return (reservation = try_reserve_bytes(size_bytes)) != nullptr; });
  --waiter_count_;
  return reservation;
}

void ByteBudget::release_bytes(uint64_t size_bytes) {
  used_bytes_ -= size_bytes;
  notify_waiters();
}

void ByteBudget::notify_waiters() {
  if (waiter_count_ == 0) return;
  const MutexLock lock(mutex_);
  condition_.notify_all();
}

}  // namespace fidelis
