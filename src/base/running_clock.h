#pragma once

#include "base/clock.h"
#include "base/mutex.h"
#include "base/periodic_task.h"

namespace fidelis {

/// A monotonic clock that stops while this process is paused or gets no processor time. A process
/// receives nothing meanwhile, so that time says nothing about its peers. Its time points compare
/// only with each other. Thread-safe.
class RunningClock final : public MonotonicClock {
 public:
  /// One stall advances the clock by this much at most.
  static constexpr Duration kMaxStep = 500ms;

  TimePoint get_time() const override;

 private:
  TimePoint convert_time(TimePoint now) const FIDELIS_REQUIRES(mutex_);
  void record_tick();

  mutable Mutex mutex_;
  TimePoint tick_time_ FIDELIS_GUARDED_BY(mutex_) = Clock::now();
  /// This clock's time at `tick_time_`.
  TimePoint running_time_ FIDELIS_GUARDED_BY(mutex_) = tick_time_;
  PeriodicTask tick_task_{kMaxStep / 2, [this] { record_tick(); }};
};

}  // namespace fidelis
