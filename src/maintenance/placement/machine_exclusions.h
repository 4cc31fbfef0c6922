#pragma once

#include <algorithm>
#include <map>

#include "base/time.h"

namespace fidelis {

/// The machines that a retry avoids, by machine index. An exclusion lasts 10 s after a machine's
/// first failure, and twice as long after each further one, up to 160 s. Not thread-safe.
class MachineExclusions {
 public:
  /// `is_unwritable` means that another node could not write to the machine.
  void record_failure(uint32_t machine_index, bool is_unwritable, TimePoint now) {
    Exclusion& exclusion = exclusions_[machine_index];
    exclusion.end_time =
        now + kFirstDuration * (1U << std::min(exclusion.failure_count++, kMaxDoublingCount));
    if (is_unwritable) exclusion.unwritable_end_time = exclusion.end_time;
  }
  /// The machine's own transfers do not show that others can write to it.
  void record_success(uint32_t machine_index) {
    if (!is_unwritable(machine_index)) exclusions_.erase(machine_index);
  }
  /// Sets the time for the getters.
  void set_time(TimePoint now) { now_ = now; }

  /// Returns the consecutive failures of an excluded machine, and 0 for any other.
  unsigned get_failure_count(uint32_t machine_index) const {
    return get_exclusion(machine_index).failure_count;
  }
  bool is_unwritable(uint32_t machine_index) const {
    return now_ < get_exclusion(machine_index).unwritable_end_time;
  }

 private:
  static constexpr Duration kFirstDuration = 10s;
  static constexpr unsigned kMaxDoublingCount = 4;

  struct Exclusion {
    unsigned failure_count = 0;
    TimePoint end_time;
    /// The machine's failures as a worker do not extend it, since another disk may cause them.
    TimePoint unwritable_end_time = TimePoint::min();
  };

  Exclusion get_exclusion(uint32_t machine_index) const {
    const auto found = exclusions_.find(machine_index);
    return found != exclusions_.end() && now_ < found->second.end_time ? found->second
                                                                       : Exclusion();
  }

  std::map<uint32_t, Exclusion> exclusions_;
  TimePoint now_;
};

}  // namespace fidelis
