#include "executor/hedge_policy.h"

#include <algorithm>

#include "executor/tuning.h"

namespace fidelis {

void HedgePolicy::record_response(ResponseTimes times, uint64_t size_bytes) {
  const MutexLock lock(mutex_);
  recent_times_[response_count_++ % recent_times_.size()] = times;
  budget_bytes_ =
      std::min(tuning::kMaxTokenBytes, budget_bytes_ + tuning::kTokenFraction * size_bytes);
}

Duration HedgePolicy::get_percentile(Duration ResponseTimes::* member, size_t percent) const {
  MutexLock lock(mutex_);
  auto times = recent_times_;
  const size_t count = std::min(response_count_, times.size());
  lock.unlock();
  if (count == 0) return tuning::kInitialLatency;
  const auto percentile = times.begin() + (count - 1) * percent / 100;
  std::ranges::nth_element(times.begin(), percentile, times.begin() + count, {}, member);
  return (*percentile).*member;
}

Duration HedgePolicy::get_p90_latency() const {
  return get_percentile(&ResponseTimes::latency, 90);
}

Duration HedgePolicy::get_inactivity_timeout() const {
  const Duration inactivity = get_percentile(&ResponseTimes::inactivity, 95);
  // On busy disks a false alarm costs the most, and a longer wait matters the least.
  const Duration limit =
      std::max({3 * inactivity, get_p90_latency() / 2, tuning::kMinInactivityTimeout});
  const MutexLock lock(mutex_);
  const double debt_fraction = std::clamp(-budget_bytes_ / tuning::kMaxTokenBytes, 0.0, 1.0);
  return std::min(tuning::kMaxInactivityTimeout,
                  limit + std::chrono::duration_cast<Duration>(3 * debt_fraction * limit));
}

void HedgePolicy::charge_budget(double size_bytes) {
  const MutexLock lock(mutex_);
  budget_bytes_ -= std::clamp(budget_bytes_ + tuning::kMaxTokenBytes, 0.0, size_bytes);
}

bool HedgePolicy::admit_hedge(double gain, double size_bytes) {
  if (gain <= tuning::kMinSwitchGain) return false;
  return gain > tuning::kUnbudgetedGain || take_tokens(size_bytes);
}

bool HedgePolicy::take_tokens(double size_bytes) {
  const MutexLock lock(mutex_);
  if (budget_bytes_ <= 0) return false;
  budget_bytes_ -= size_bytes;
  return true;
}

}  // namespace fidelis
