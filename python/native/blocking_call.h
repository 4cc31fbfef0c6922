#pragma once

#include <nanobind/nanobind.h>

#include <future>
#include <optional>
#include <stop_token>
#include <thread>

#include "base/allocation_failure.h"
#include "base/result.h"
#include "base/thread_pool.h"
#include "base/time.h"
#include "executor/coordinator_call.h"

/// Blocking library calls from Python. The caller holds the GIL.
namespace fidelis::python {

/// Raises the exception of fidelis.errors that corresponds to the error's code.
[[noreturn]] void raise_error(const Error& error);

/// Releases the GIL for its lifetime. If the interpreter exits meanwhile, the destructor blocks.
class GilRelease {
 public:
  GilRelease() = default;
  GilRelease(const GilRelease&) = delete;
  ~GilRelease();

 private:
  PyThreadState* const state_ = PyEval_SaveThread();
};

/// Calls `wait_for` without the GIL until it returns true. Raises KeyboardInterrupt, or whatever
/// else a signal handler raises.
void wait_interruptibly(const std::function<bool(Duration timeout)>& wait_for);

template <typename T>
T take_value(Result<T> result) {
  if (!result) raise_error(explain_allocation_error(result.get_error()));
  return result.take_value();
}

/// Runs `task` on one of the threads that make the calls. Errors: kOutOfMemory if none can start.
Status submit_call(std::function<void()> task);

/// Lets an interrupted ingest free its names before the exit.
inline constexpr Duration kStopTimeout = 2s;

/// Runs `function` on another thread, and returns its value or raises its error. An interrupt
/// requests a stop on the function's std::stop_token, and is raised once the function has returned
/// or any `stop_timeout` has passed. The function may outlive the call, so it owns what it uses,
/// and uses no Python object.
template <typename Function>
auto call_cancellable(Function function, std::optional<Duration> stop_timeout = kStopTimeout) {
  using Output = std::invoke_result_t<Function, std::stop_token>;
  const std::stop_source stop_source;
  const auto task = std::make_shared<std::packaged_task<Output()>>(
      // Releases the captures before the result is ready, after which the interpreter may exit.
      [pending = std::optional(std::move(function)), token = stop_source.get_token()]() mutable {
        const Function owned = std::move(*pending);
        pending.reset();
        const CoordinatorCallScope scope(token);
        return catch_allocation_failure([&] { return owned(token); });
      });
  auto future = task->get_future();
  if (const Status status = submit_call([task] { (*task)(); }); !status)
    raise_error(explain_allocation_error(status.get_error()));
  try {
    wait_interruptibly(
        [&](Duration timeout) { return future.wait_for(timeout) == std::future_status::ready; });
  } catch (const nanobind::python_error&) {
    // A stop callback may block.
    const Status status = submit_call([stop_source] { stop_source.request_stop(); });
    const GilRelease release;
    if (!status) stop_source.request_stop();
    while (!stop_source.stop_requested()) std::this_thread::yield();
    if (stop_timeout) {
      future.wait_for(*stop_timeout);
    } else {
      future.wait();
    }
    throw;
  }
  return take_value(future.get());
}

/// As call_cancellable(), for a function of which an interrupt stops only the coordinator calls and
/// scans.
template <typename Function>
auto call_blocking(Function function) {
  return call_cancellable(
      [function = std::move(function)](const std::stop_token&) { return function(); }, 0s);
}

}  // namespace fidelis::python
