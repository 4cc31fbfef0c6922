#pragma once

#include "base/mutex.h"

/// Keeps a forked child from inheriting a process-wide lock of a thread that it does not have.
namespace fidelis {

/// Makes fork() wait until no thread has a ForkGuard. Before that, a guard does nothing. It is for
/// a library whose host program forks; call it once.
void enable_fork_guards();

/// The two halves of a ForkGuard, for a section that is no scope. Sections may nest.
void begin_fork_exclusion();
void end_fork_exclusion();

/// Delays fork() in other threads for its lifetime, which must not depend on the forking thread.
class ForkGuard {
 public:
  ForkGuard() { begin_fork_exclusion(); }
  ForkGuard(const ForkGuard&) = delete;
  ~ForkGuard() { end_fork_exclusion(); }
};

/// MutexLock for a process-wide mutex of a client.
class [[clang::scoped_lockable]] ProcessLock {
 public:
  explicit ProcessLock(Mutex& mutex) __attribute__((acquire_capability(mutex))) : lock_(mutex) {}
  [[clang::release_capability]] ~ProcessLock() = default;

 private:
  ForkGuard guard_;
  std::lock_guard<Mutex> lock_;
};

}  // namespace fidelis
