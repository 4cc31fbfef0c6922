#pragma once

#include <chrono>

namespace fidelis {

using namespace std::chrono_literals;

/// All timeouts use the monotonic clock. docs/reference/guarantees.md lists the wall clock's uses.
using Clock = std::chrono::steady_clock;
using Duration = Clock::duration;
using TimePoint = Clock::time_point;

inline double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}
inline Duration convert_from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}
inline double get_elapsed_seconds(TimePoint start) {
  return convert_to_seconds(Clock::now() - start);
}

}  // namespace fidelis
