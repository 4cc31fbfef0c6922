#pragma once

#include <atomic>
#include <optional>

#include "base/time.h"

namespace fidelis {

/// The time of a component whose timeouts are tested in simulation. Time points of different clocks
/// do not compare. Thread-safe.
class MonotonicClock {
 public:
  virtual ~MonotonicClock() = default;
  virtual TimePoint get_time() const = 0;
};

/// Advances only when it is told to.
class SimulatedClock final : public MonotonicClock {
 public:
  TimePoint get_time() const override { return TimePoint(Duration(tick_count_.load())); }
  void advance_time(Duration duration) { tick_count_ += duration.count(); }

 private:
  /// Not zero, so that a default TimePoint is in the distant past, as with a real clock.
  std::atomic<Duration::rep> tick_count_ = Duration(24h).count();
};

/// Measures for how long a condition has held at every update.
class ConditionTimer {
 public:
  Duration update_condition(bool holds, TimePoint now) {
    start_time_ = holds ? std::optional(start_time_.value_or(now)) : std::nullopt;
    return now - start_time_.value_or(now);
  }

 private:
  std::optional<TimePoint> start_time_;
};

}  // namespace fidelis
