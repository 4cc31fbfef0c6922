#include "rpc/retry_policy.h"

#include <algorithm>

#include "base/random.h"

namespace fidelis {

bool may_be_server_fault(const Error& error) {
  switch (error.code) {
    case ErrorCode::kPermissionDenied:
    case ErrorCode::kCorruption:
    case ErrorCode::kIoError:
    case ErrorCode::kResourceExhausted:
    case ErrorCode::kUnsupported:
    case ErrorCode::kInternal:
    case ErrorCode::kOutOfMemory:
      return true;
    default:
      return error.is_retryable();
  }
}

Duration draw_duration(Duration min, Duration max) {
  return min + Duration(generate_random_id() % ((max - min).count() + 1));
}

Duration Backoff::take_delay() {
  const Duration limit = std::min(limit_, max_limit_);
  limit_ = 2 * limit;
  return draw_duration(limit / 2, limit);
}

bool RetryBudget::take_tokens(int token_count) {
  const MutexLock lock(mutex_);
  if (token_count_ < token_count) return false;
  token_count_ -= token_count;
  return true;
}

void RetryBudget::record_success() {
  const MutexLock lock(mutex_);
  token_count_ = std::min(token_count_ + 1, kCapacity);
}

void RetryBudget::record_latency(Duration latency, TimePoint now) {
  const MutexLock lock(mutex_);
  peak_latency_.record_duration(latency, now);
}

Duration RetryBudget::get_recent_latency(TimePoint now) {
  const MutexLock lock(mutex_);
  return peak_latency_.get_duration(now);
}

}  // namespace fidelis
