#include "base/running_clock.h"

#include <algorithm>

namespace fidelis {

TimePoint RunningClock::get_time() const {
  const MutexLock lock(mutex_);
  return convert_time(Clock::now());
}

TimePoint RunningClock::convert_time(TimePoint now) const {
  return running_time_ + std::min(now - tick_time_, kMaxStep);
}

void RunningClock::record_tick() {
  const MutexLock lock(mutex_);
  const TimePoint now = Clock::now();
  running_time_ = convert_time(now);
  tick_time_ = now;
}

}  // namespace fidelis
