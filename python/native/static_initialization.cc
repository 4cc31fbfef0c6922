/// A child that is forked during the initialization of a function's static variable would wait for
/// it forever. The linker's --wrap puts these functions around those of the C++ runtime.

#include <cxxabi.h>

#include "base/fork_guard.h"

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {

int __real___cxa_guard_acquire(abi::__guard* guard);
void __real___cxa_guard_release(abi::__guard* guard);
void __real___cxa_guard_abort(abi::__guard* guard);

int __wrap___cxa_guard_acquire(abi::__guard* guard) {
  fidelis::begin_fork_exclusion();
  const int is_acquired = __real___cxa_guard_acquire(guard);
  if (is_acquired == 0) fidelis::end_fork_exclusion();
  return is_acquired;
}

void __wrap___cxa_guard_release(abi::__guard* guard) {
  __real___cxa_guard_release(guard);
  fidelis::end_fork_exclusion();
}

void __wrap___cxa_guard_abort(abi::__guard* guard) {
  __real___cxa_guard_abort(guard);
  fidelis::end_fork_exclusion();
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
