#include "rpc/retry_policy.h"

#include <algorithm>
#include <cmath>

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
  peak_latency_ = std::max(latency, decay_latency(now));
  peak_time_ = now;
}

Duration RetryBudget::get_recent_latency(TimePoint now) {
  const MutexLock lock(mutex_);
  return decay_latency(now);
}

Duration RetryBudget::decay_latency(TimePoint now) const {
  const double half_life_count =
      convert_to_seconds(now - peak_time_) / convert_to_seconds(kLatencyHalfLife);
  return convert_from_seconds(convert_to_seconds(peak_latency_) * std::exp2(-half_life_count));
}

}  // namespace fidelis
