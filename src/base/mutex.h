#pragma once

#include <condition_variable>
#include <mutex>

#include "base/time.h"

/// Annotations that Clang's -Wthread-safety checks at compile time. It analyzes a lambda as a
/// function of its own, so annotate one that runs under its creator's lock:
/// `[this]() FIDELIS_REQUIRES(mutex_) { ... }`.
#define FIDELIS_GUARDED_BY(mutex) __attribute__((guarded_by(mutex)))
#define FIDELIS_REQUIRES(...) __attribute__((requires_capability(__VA_ARGS__)))

namespace fidelis {

/// std::mutex, which libstdc++ does not annotate. Lock it with MutexLock.
class [[clang::capability("mutex")]] Mutex {
 public:
  [[clang::acquire_capability]] void lock() { mutex_.lock(); }
  [[clang::release_capability]] void unlock() { mutex_.unlock(); }

  /// Tells the analysis that the thread holds the mutex, where it cannot follow the call: in a
  /// std::function, or through another reference to the mutex. Does nothing at run time.
  [[clang::assert_capability]] void assume_held() const {}

 private:
  friend class ConditionVariable;

  std::mutex mutex_;
};

/// Holds a mutex until the end of its scope, or until unlock().
class [[clang::scoped_lockable]] MutexLock {
 public:
  explicit MutexLock(Mutex& mutex) __attribute__((acquire_capability(mutex))) : lock_(mutex) {}
  [[clang::release_capability]] ~MutexLock() = default;

  [[clang::acquire_capability]] void lock() { lock_.lock(); }
  [[clang::release_capability]] void unlock() { lock_.unlock(); }

 private:
  std::unique_lock<Mutex> lock_;
};

/// Releases a mutex that the thread holds, until the end of its scope.
class [[clang::scoped_lockable]] MutexUnlock {
 public:
  explicit MutexUnlock(Mutex& mutex) __attribute__((release_capability(mutex))) : mutex_(mutex) {
    mutex.unlock();
  }
  MutexUnlock(const MutexUnlock&) = delete;
  MutexUnlock& operator=(const MutexUnlock&) = delete;
  [[clang::release_capability]] ~MutexUnlock() { mutex_.lock(); }

 private:
  Mutex& mutex_;
};

/// std::condition_variable for a Mutex. Each wait releases `mutex` while it blocks, and calls
/// `predicate` with it held. A wait that a std::stop_token ends uses std::condition_variable_any.
class ConditionVariable {
 public:
  void notify_one() { condition_.notify_one(); }
  void notify_all() { condition_.notify_all(); }

  template <typename Predicate>
  void wait(Mutex& mutex, Predicate predicate) FIDELIS_REQUIRES(mutex) {
    AdoptedLock adopted(mutex.mutex_);
    condition_.wait(adopted.lock, std::move(predicate));
  }

  /// These two return the last result of `predicate`.
  template <typename Predicate>
  bool wait_until(Mutex& mutex, TimePoint deadline, Predicate predicate) FIDELIS_REQUIRES(mutex) {
    AdoptedLock adopted(mutex.mutex_);
    return condition_.wait_until(adopted.lock, deadline, std::move(predicate));
  }
  template <typename Predicate>
  bool wait_for(Mutex& mutex, Duration timeout, Predicate predicate) FIDELIS_REQUIRES(mutex) {
    return wait_until(mutex, Clock::now() + timeout, std::move(predicate));
  }

  /// May also return spuriously.
  void wait_for(Mutex& mutex, Duration timeout) FIDELIS_REQUIRES(mutex) {
    AdoptedLock adopted(mutex.mutex_);
    condition_.wait_for(adopted.lock, timeout);
  }

 private:
  /// Leaves the mutex locked.
  struct AdoptedLock {
    explicit AdoptedLock(std::mutex& mutex) : lock(mutex, std::adopt_lock) {}
    ~AdoptedLock() { lock.release(); }
    std::unique_lock<std::mutex> lock;
  };

  std::condition_variable condition_;
};

}  // namespace fidelis
