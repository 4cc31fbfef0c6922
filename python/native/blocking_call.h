#pragma once

#include <nanobind/nanobind.h>

#include <future>
#include <thread>

#include "base/result.h"
#include "base/time.h"

/// Blocking library calls from Python. The caller holds the GIL.
namespace fidelis::python {

/// Raises the exception of fidelis.errors that corresponds to the error's code.
[[noreturn]] void raise_error(const Error& error);

/// Calls `wait_for` without the GIL until it returns true. Raises KeyboardInterrupt, or whatever
/// else a signal handler raises.
void wait_interruptibly(const std::function<bool(Duration timeout)>& wait_for);

template <typename T>
T take_value(Result<T> result) {
  if (!result) raise_error(result.get_error());
  return result.take_value();
}

/// Runs `function` on a thread of its own, and returns its value or raises its error. An interrupt
/// calls `cancel` and is then raised. Both functions may outlive the call, so they own what they
/// use, and use no Python object.
template <typename Function>
auto call_blocking(Function function, const std::function<void()>& cancel = {}) {
  std::packaged_task<std::invoke_result_t<Function>()> task(std::move(function));
  auto future = task.get_future();
  std::thread thread(std::move(task));
  try {
    wait_interruptibly(
        [&](Duration timeout) { return future.wait_for(timeout) == std::future_status::ready; });
  } catch (const nanobind::python_error&) {
    thread.detach();
    if (cancel) {
      const nanobind::gil_scoped_release release;
      std::thread(cancel).detach();
      // Lets an ingest free its names before the interpreter exits.
      future.wait_for(2s);
    }
    throw;
  }
  thread.join();
  return take_value(future.get());
}

}  // namespace fidelis::python
