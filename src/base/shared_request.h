#pragma once

#include <cstdint>
#include <functional>
#include <utility>

#include "base/mutex.h"
#include "base/result.h"
#include "base/time.h"

namespace fidelis {

/// Runs one request at a time, on a caller's thread. The callers that arrive during a request share
/// the next one, so each gets a value that was requested after its call began. Thread-safe.
template <typename T>
class SharedRequest {
 public:
  explicit SharedRequest(std::function<Result<T>()> send_request)
      : send_request_(std::move(send_request)) {}

  /// The failure of a request in progress also applies to the callers that wait behind it. A caller
  /// that has been waiting since `wait_start_time` accepts any result that was requested later.
  Result<T> get_result(TimePoint wait_start_time = TimePoint::max()) {
    MutexLock lock(mutex_);
    if (completed_start_time_ > wait_start_time) return latest_result_;
    const uint64_t required_count = started_count_ + 1;
    while (completed_count_ < required_count) {
      if (started_count_ > completed_count_) {
        const uint64_t running_count = started_count_;
        condition_.wait(
            mutex_, [&]() FIDELIS_REQUIRES(mutex_) { return completed_count_ >= running_count; });
        if (!latest_result_ || completed_start_time_ > wait_start_time) break;
        continue;
      }
      ++started_count_;
      lock.unlock();
      const TimePoint start_time = Clock::now();
      Result<T> result = send_request_();
      lock.lock();
      latest_result_ = std::move(result);
      completed_start_time_ = start_time;
      ++completed_count_;
      condition_.notify_all();
    }
    return latest_result_;
  }

 private:
  const std::function<Result<T>()> send_request_;
  Mutex mutex_;
  ConditionVariable condition_;
  uint64_t started_count_ FIDELIS_GUARDED_BY(mutex_) = 0;
  uint64_t completed_count_ FIDELIS_GUARDED_BY(mutex_) = 0;
  /// When the request of `latest_result_` began.
  TimePoint completed_start_time_ FIDELIS_GUARDED_BY(mutex_);
  Result<T> latest_result_ FIDELIS_GUARDED_BY(mutex_) = Error{ErrorCode::kInternal,
                                                              "no request has completed"};
};

}  // namespace fidelis
