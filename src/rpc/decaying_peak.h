#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace fidelis {

/// The maximum of some durations, each halved per `half_life` of its age. Not thread-safe.
class DecayingPeak {
 public:
  explicit DecayingPeak(Duration half_life) : half_life_(half_life) {}

  void record_duration(Duration duration, TimePoint now) {
    peak_ = std::max(duration, get_duration(now));
    peak_time_ = now;
  }

  Duration get_duration(TimePoint now) const {
    if (peak_ == Duration::zero()) return {};
    const double half_life_count =
        convert_to_seconds(now - peak_time_) / convert_to_seconds(half_life_);
    return convert_from_seconds(convert_to_seconds(peak_) * std::exp2(-half_life_count));
  }

  void clear_durations() { peak_ = {}; }

 private:
  const Duration half_life_;
  Duration peak_{};
  TimePoint peak_time_;
};

}  // namespace fidelis
