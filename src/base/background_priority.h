#pragma once

#include <sys/resource.h>
#include <unistd.h>

#include <future>

namespace fidelis {

/// Returns the result of `function`, which gets about a tenth of a contended CPU: it yields to
/// scans but is never starved. It uses a thread of its own because a nice value cannot be lowered
/// again, and is inherited by each pool thread that the caller happens to start.
template <typename Function>
auto run_at_background_priority(const Function& function) {
  constexpr int kBackgroundNiceValue = 10;
  return std::async(std::launch::async,
                    [&] {
                      setpriority(PRIO_PROCESS, gettid(), kBackgroundNiceValue);
                      return function();
                    })
      .get();
}

}  // namespace fidelis
