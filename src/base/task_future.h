#pragma once

#include <functional>
#include <future>
#include <memory>
#include <new>
#include <utility>

#include "base/thread_pool.h"

namespace fidelis {

/// Runs `function` on `thread_pool`. Destroying the future does not wait for it. The future
/// rethrows a failed allocation.
template <typename T>
std::future<T> start_task(ThreadPool& thread_pool, std::function<T()> function,
                          Duration deferral = {}) {
  auto promise = std::make_shared<std::promise<T>>();
  std::future<T> future = promise->get_future();
  thread_pool.submit_task(
      [promise, function = std::move(function)]() mutable {
        try {
          // The function's captures are released before a waiter can continue.
          T result = std::exchange(function, nullptr)();
          promise->set_value(std::move(result));
        } catch (const std::bad_alloc&) {
          promise->set_exception(std::current_exception());
        }
      },
      deferral);
  return future;
}

}  // namespace fidelis
