#include "client/scan/fetch/hedge_policy.h"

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
constexpr Duration kMinSilenceLimit = 250ms;
constexpr Duration kMaxSilenceLimit = 3s;

/// A costlier hedge takes longer itself and delays other reads more, so it waits longer.
double get_delay_factor(const HedgeCandidate& candidate) {
  const double cost_ratio = candidate.hedge_bytes / std::max<uint64_t>(candidate.pending_bytes, 1);
  return std::clamp(cost_ratio / 3, 1.0, 6.0);
}

}  // namespace

void HedgePolicy::record_response(Duration latency, uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  latencies_[response_count_++ % latencies_.size()] = latency;
  budget_bytes_ = std::min(kMaxBudgetBytes, budget_bytes_ + kBudgetFraction * size_bytes);
}

Duration HedgePolicy::get_typical_latency() const {
  std::unique_lock lock(mutex_);
  auto latencies = latencies_;
  const size_t count = std::min(response_count_, latencies.size());
  lock.unlock();
  if (count == 0) return kInitialLatency;
  const auto percentile = latencies.begin() + (count - 1) * 9 / 10;
  std::nth_element(latencies.begin(), percentile, latencies.begin() + count);
  return *percentile;
}

Duration HedgePolicy::get_silence_limit(Duration typical_latency) {
  return std::clamp(3 * typical_latency, kMinSilenceLimit, kMaxSilenceLimit);
}

bool HedgePolicy::is_overdue(const HedgeCandidate& candidate, Duration typical_latency) {
  return candidate.age >
         std::max(kMinHedgeDelay, 3 * typical_latency) * get_delay_factor(candidate);
}

bool HedgePolicy::take_budget(const HedgeCandidate& candidate, Duration typical_latency) {
  if (candidate.age >
      std::max(kMinUnbudgetedDelay, 32 * typical_latency) * get_delay_factor(candidate)) {
    return true;
  }
  const std::lock_guard lock(mutex_);
  if (budget_bytes_ <= 0) return false;
  budget_bytes_ -= candidate.hedge_bytes;
  return true;
}

}  // namespace fidelis
