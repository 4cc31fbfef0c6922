#pragma once

#include <cstdint>
#include <deque>
#include <utility>

#include "base/time.h"

namespace fidelis {

/// Measures how fast the missing and lagging bytes decrease. Not thread-safe.
class RepairProgress {
 public:
  void record_sample(TimePoint now, uint64_t remaining_bytes, bool has_running_transfer);

  /// Since no byte last remained.
  uint64_t get_restored_bytes() const { return restored_bytes_; }
  /// Over the last minute in which transfers ran; 0 when it is unknown.
  double get_bytes_per_second() const;

 private:
  uint64_t remaining_bytes_ = 0;
  uint64_t restored_bytes_ = 0;
  TimePoint sample_time_;
  bool had_running_transfer_ = false;
  /// Without grace periods and pauses.
  Duration running_time_{};
  /// Earlier values of `running_time_` and `restored_bytes_`, oldest first.
  std::deque<std::pair<Duration, uint64_t>> history_ = {{Duration::zero(), 0}};
};

}  // namespace fidelis
