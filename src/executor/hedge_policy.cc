#include "executor/hedge_policy.h"

#include <algorithm>

namespace fidelis {
namespace {

/// Each byte read earns this many bytes of hedged reads.
constexpr double kBudgetFraction = 0.02;
constexpr double kMaxBudgetBytes = 16 << 20;
constexpr Duration kInitialLatency = 200ms;
constexpr Duration kMinHedgeDelay = 30ms;
constexpr Duration kMinUnbudgetedDelay = 1s;
/// Longer than TCP's shortest retransmission timeout, so that one lost packet is not a failure.
constexpr Duration kMinInactivityTimeout = 250ms;
constexpr Duration kMaxInactivityTimeout = 3s;

/// A costlier hedge takes longer itself and delays other reads more, so it waits longer.
double get_delay_factor(const HedgeCandidate& candidate) {
  const double cost_ratio = candidate.hedge_bytes / std::max<uint64_t>(candidate.pending_bytes, 1);
  return std::clamp(cost_ratio / 3, 1.0, 6.0);
}

}  // namespace

void HedgePolicy::record_response(ResponseTimes times, uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  recent_times_[response_count_++ % recent_times_.size()] = times;
  budget_bytes_ = std::min(kMaxBudgetBytes, budget_bytes_ + kBudgetFraction * size_bytes);
}

Duration HedgePolicy::get_percentile(Duration ResponseTimes::* member, size_t percent) const {
  std::unique_lock lock(mutex_);
  auto times = recent_times_;
  const size_t count = std::min(response_count_, times.size());
  lock.unlock();
  if (count == 0) return kInitialLatency;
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
  const Duration limit = std::max({3 * inactivity, get_p90_latency() / 2, kMinInactivityTimeout});
  const std::lock_guard lock(mutex_);
  const double debt_fraction = std::clamp(-budget_bytes_ / kMaxBudgetBytes, 0.0, 1.0);
  return std::min(kMaxInactivityTimeout,
                  limit + std::chrono::duration_cast<Duration>(3 * debt_fraction * limit));
}

void HedgePolicy::charge_budget(double size_bytes) {
  const std::lock_guard lock(mutex_);
  budget_bytes_ -= std::clamp(budget_bytes_ + kMaxBudgetBytes, 0.0, size_bytes);
}

bool HedgePolicy::is_overdue(const HedgeCandidate& candidate, Duration p90_latency) {
  return candidate.age > std::max(kMinHedgeDelay, 3 * p90_latency) * get_delay_factor(candidate);
}

bool HedgePolicy::take_budget(const HedgeCandidate& candidate, Duration p90_latency) {
  if (candidate.age >
      std::max(kMinUnbudgetedDelay, 32 * p90_latency) * get_delay_factor(candidate)) {
    return true;
  }
  const std::lock_guard lock(mutex_);
  if (budget_bytes_ <= 0) return false;
  budget_bytes_ -= candidate.hedge_bytes;
  return true;
}

}  // namespace fidelis
