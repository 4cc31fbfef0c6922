#include "cluster/failure_monitor.h"

namespace fidelis {

void PeerObservations::record_response(TimePoint now, bool is_slow) {
  message_time_ = now;
  failure_count_ = 0;
  is_slow_ = is_slow;
}

void PeerObservations::record_failure(TimePoint now) {
  if (failure_count_++ == 0) first_failure_time_ = now;
}

Health PeerObservations::get_health(const FailureThresholds& thresholds, TimePoint now) const {
  if (!message_time_ && thresholds.down_inactivity != Duration::max()) return Health::kDown;
  const Duration inactivity = now - message_time_.value_or(now);
  if (inactivity >= thresholds.down_inactivity) return Health::kDown;
  if (failure_count_ != 0) {
    const bool is_down = failure_count_ >= thresholds.down_failure_count ||
                         now - first_failure_time_ > thresholds.down_failure_duration;
    return is_down ? Health::kDown : Health::kSlow;
  }
  return is_slow_ || inactivity > thresholds.slow_inactivity ? Health::kSlow : Health::kUp;
}

}  // namespace fidelis
