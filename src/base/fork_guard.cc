#include "base/fork_guard.h"

#include <pthread.h>

#include <atomic>
#include <thread>

#include "base/result.h"

namespace fidelis {
namespace {

std::atomic<bool> is_enabled = false;
std::atomic<int> waiting_fork_count = 0;
/// It prefers readers, so a thread with a guard may wait for a mutex whose holder has yet to take
/// its own guard.
pthread_rwlock_t fork_lock = PTHREAD_RWLOCK_INITIALIZER;
thread_local int guard_depth = 0;
thread_local bool holds_fork_lock = false;

void prepare_fork() {
  ++waiting_fork_count;
  pthread_rwlock_wrlock(&fork_lock);
  --waiting_fork_count;
  // The other handlers of fork() may take a guard.
  ++guard_depth;
}

void resume_parent() {
  --guard_depth;
  pthread_rwlock_unlock(&fork_lock);
}

void resume_child() {
  --guard_depth;
  waiting_fork_count = 0;
  // The lock records the parent's thread and its waiters.
  pthread_rwlock_init(&fork_lock, nullptr);
}

}  // namespace

void enable_fork_guards() {
  FIDELIS_CHECK(pthread_atfork(prepare_fork, resume_parent, resume_child) == 0);
  is_enabled = true;
}

void begin_fork_exclusion() {
  if (guard_depth++ > 0 || !is_enabled) return;
  // Otherwise the overlapping guards of busy threads could delay a fork indefinitely.
  if (waiting_fork_count > 0) std::this_thread::sleep_for(1ms);
  pthread_rwlock_rdlock(&fork_lock);
  holds_fork_lock = true;
}

void end_fork_exclusion() {
  if (--guard_depth == 0 && std::exchange(holds_fork_lock, false))
    pthread_rwlock_unlock(&fork_lock);
}

}  // namespace fidelis
