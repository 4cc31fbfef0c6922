#include "blocking_call.h"

#include <unistd.h>

#include "conversion.h"

namespace fidelis::python {

namespace nb = nanobind;

void raise_error(const Error& error) {
  const nb::object exception =
      nb::module_::import_("fidelis.errors")
          .attr("make_error")(static_cast<int>(error.code), convert_text(error.message));
  PyErr_SetObject(exception.type().ptr(), exception.ptr());
  throw nb::python_error();
}

namespace {

/// Starting a thread per call would add a tenth to a lookup.
ThreadPool& get_call_pool() {
  constexpr unsigned kMaxCallCount = 1024;
  // Never destroyed: an interrupted call may still run at exit, and a forked child has no threads.
  static ThreadPool* pool = nullptr;
  static pid_t process_id = 0;
  if (process_id != getpid()) {
    pool = new ThreadPool(kMaxCallCount);
    process_id = getpid();
  }
  return *pool;
}

}  // namespace

Status submit_call(std::function<void()> task) {
  return catch_allocation_failure([&] {
    get_call_pool().submit_task(std::move(task));
    return Status();
  });
}

GilRelease::~GilRelease() {
  try {
    PyEval_RestoreThread(state_);
  } catch (...) {
    // The interpreter is finalizing, and has called pthread_exit() on this daemon thread. Unwinding
    // further would release Python objects without the GIL.
    while (true) pause();
  }
}

void wait_interruptibly(const std::function<bool(Duration timeout)>& wait_for) {
  for (bool is_ready = false; !is_ready;) {
    if (PyErr_CheckSignals() != 0) throw nb::python_error();
    const GilRelease release;
    is_ready = wait_for(50ms);
  }
}

}  // namespace fidelis::python
