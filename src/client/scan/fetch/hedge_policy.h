#pragma once

#include <array>
#include <cstdint>
#include <mutex>

#include "base/time.h"

namespace fidelis {

/// Decides when a read from a responsive node is slow enough for a second read, and bounds the
/// bytes of such reads, so that hedging cannot overload saturated disks. Thread-safe.
class HedgePolicy {
 public:
  /// Each byte read earns this many bytes of hedged reads, up to kMaxBudgetBytes.
  static constexpr double kBudgetFraction = 0.05;
  static constexpr double kMaxBudgetBytes = 32 << 20;
  static constexpr Duration kMinDelay = 20ms;
  static constexpr Duration kInitialDelay = 200ms;

  void record_response(Duration latency, uint64_t size_bytes);

  /// Twice the 90th percentile of the recent latencies.
  Duration get_delay() const;

  /// Returns false, and takes nothing, when less than `size_bytes` is left.
  bool take_budget(double size_bytes);

 private:
  mutable std::mutex mutex_;
  std::array<Duration, 128> latencies_{};
  size_t response_count_ = 0;
  double budget_bytes_ = kMaxBudgetBytes;
};

}  // namespace fidelis
