#pragma once

#include <nanobind/nanobind.h>

#include <future>
#include <optional>

#include "base/allocation_failure.h"
#include "base/result.h"
#include "base/thread_pool.h"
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
  if (!result) raise_error(explain_allocation_error(result.get_error()));
  return result.take_value();
}

/// Returns the threads that make the calls. Starting one per call would add a tenth to a lookup.
ThreadPool& get_call_pool();

/// Runs `function` on another thread, and returns its value or raises its error. An interrupt
/// calls `cancel` and is then raised. Both functions may outlive the call, so they own what they
/// use, and use no Python object.
template <typename Function>
auto call_blocking(Function function, const std::function<void()>& cancel = {}) {
  const auto task = std::make_shared<std::packaged_task<std::invoke_result_t<Function>()>>(
      // Releases the captures before the result is ready, after which the interpreter may exit.
      [pending = std::optional(std::move(function))]() mutable {
        const Function owned = std::move(*pending);
        pending.reset();
        return catch_allocation_failure(owned);
      });
  auto future = task->get_future();
  get_call_pool().submit_task([task] { (*task)(); });
  try {
    wait_interruptibly(
        [&](Duration timeout) { return future.wait_for(timeout) == std::future_status::ready; });
  } catch (const nanobind::python_error&) {
    if (cancel) {
      get_call_pool().submit_task(cancel);
      const nanobind::gil_scoped_release release;
      // Lets an ingest free its names before the interpreter exits.
      future.wait_for(2s);
    }
    throw;
  }
  return take_value(future.get());
}

}  // namespace fidelis::python
