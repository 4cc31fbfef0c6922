#include "client/scan/fetch/hedge_policy.h"

#include <algorithm>

namespace fidelis {

void HedgePolicy::record_response(Duration latency, uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  latencies_[response_count_++ % latencies_.size()] = latency;
  budget_bytes_ = std::min(kMaxBudgetBytes, budget_bytes_ + kBudgetFraction * size_bytes);
}

Duration HedgePolicy::get_delay() const {
  constexpr size_t kMinResponseCount = 4;
  std::unique_lock lock(mutex_);
  auto latencies = latencies_;
  const size_t count = std::min(response_count_, latencies.size());
  lock.unlock();
  if (count < kMinResponseCount) return kInitialDelay;
  const auto percentile = latencies.begin() + (count - 1) * 9 / 10;
  std::nth_element(latencies.begin(), percentile, latencies.begin() + count);
  return std::max(kMinDelay, 2 * *percentile);
}

bool HedgePolicy::take_budget(double size_bytes) {
  const std::lock_guard lock(mutex_);
  if (size_bytes > budget_bytes_) return false;
  budget_bytes_ -= size_bytes;
  return true;
}

}  // namespace fidelis
