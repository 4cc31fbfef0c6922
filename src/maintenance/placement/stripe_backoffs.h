#pragma once

#include <algorithm>
#include <map>

#include "base/time.h"
#include "maintenance/placement/chunk_position.h"

namespace fidelis {

/// Delays a stripe's next job by 100 ms after a failed one, and twice as long after each further
/// failure, up to 12.8 s. Not thread-safe.
class StripeBackoffs {
 public:
  void record_job(StripeId stripe_id, bool has_failed, TimePoint now) {
    if (!has_failed) {
      backoffs_.erase(stripe_id);
      return;
    }
    Backoff& backoff = backoffs_[stripe_id];
    backoff.end_time =
        now + kFirstDelay * (1U << std::min(backoff.failure_count++, kMaxDoublingCount));
  }
  /// Returns TimePoint::min() unless the stripe's last job has failed.
  TimePoint get_end_time(StripeId stripe_id) const {
    const auto found = backoffs_.find(stripe_id);
    return found == backoffs_.end() ? TimePoint::min() : found->second.end_time;
  }

 private:
  static constexpr Duration kFirstDelay = 100ms;
  static constexpr unsigned kMaxDoublingCount = 7;

  struct Backoff {
    unsigned failure_count = 0;
    TimePoint end_time;
  };

  std::map<StripeId, Backoff> backoffs_;
};

}  // namespace fidelis
