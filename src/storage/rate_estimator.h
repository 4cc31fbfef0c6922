#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace fidelis {

/// Estimates the rate of a device while it is busy, from about its last 64 transfers. Transfers
/// may overlap. Not thread-safe.
class RateEstimator {
 public:
  void record_transfer(uint64_t size_bytes, TimePoint start_time, TimePoint end_time) {
    constexpr double kDecay = 1 - (1.0 / 64);
    const TimePoint busy_since = std::max(start_time, last_end_time_);
    last_end_time_ = std::max(end_time, last_end_time_);
    size_bytes_ = (size_bytes_ * kDecay) + static_cast<double>(size_bytes);
    busy_seconds_ = (busy_seconds_ * kDecay) + convert_to_seconds(last_end_time_ - busy_since);
  }

  /// Returns what the device transfers in `duration`, or nothing before the first transfer.
  std::optional<uint64_t> estimate_bytes(Duration duration) const {
    if (busy_seconds_ <= 0) return std::nullopt;
    return static_cast<uint64_t>(size_bytes_ / busy_seconds_ * convert_to_seconds(duration));
  }

 private:
  double size_bytes_ = 0;
  double busy_seconds_ = 0;
  TimePoint last_end_time_;
};

}  // namespace fidelis
