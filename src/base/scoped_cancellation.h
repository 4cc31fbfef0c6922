#pragma once

#include <stop_token>

namespace fidelis {

/// Calls `cancel` when `stop_token` is stopped, on the thread that stops it, and at the end of the
/// scope. Declare it after an object whose destructor waits for the work that `cancel` ends.
template <typename Function>
class ScopedCancellation {
 public:
  /// `cancel` must be idempotent and thread-safe.
  ScopedCancellation(const std::stop_token& stop_token, const Function& cancel)
      : cancel_(cancel), callback_(stop_token, cancel) {}
  ~ScopedCancellation() { cancel_(); }

 private:
  const Function cancel_;
  const std::stop_callback<Function> callback_;
};

}  // namespace fidelis
