#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>

#include "base/time.h"

namespace fidelis {

/// Decides when a voter defragments its database: 1 to 2 times `history_duration` after it has seen
/// a withdrawal, and at most once in that duration. No I/O.
class DefragmentationSchedule {
 public:
  explicit DefragmentationSchedule(Duration history_duration)
      : history_duration_(history_duration) {}

  /// The withdrawals up to this revision are scheduled or done.
  int64_t get_last_revision() const { return last_revision_; }
  void add_withdrawal(int64_t revision, TimePoint now) {
    last_revision_ = revision;
    due_times_[revision] = now + history_duration_;
  }

  /// Returns the revision to compact if a run is due. `offset` is below `history_duration`.
  std::optional<int64_t> find_due_revision(TimePoint now, Duration offset) const {
    if (due_times_.empty() || now < std::max(due_times_.begin()->second + offset, next_time_)) {
      return std::nullopt;
    }
    // Coordinators that are loading the catalog still need the later history.
    return std::find_if(due_times_.rbegin(), due_times_.rend(),
                        [&](const auto& entry) { return entry.second <= now; })
        ->first;
  }

  void record_success(int64_t revision, TimePoint start_time) {
    due_times_.erase(due_times_.begin(), due_times_.upper_bound(revision));
    next_time_ = start_time + history_duration_;
  }
  void delay_next_run(TimePoint next_time) { next_time_ = next_time; }

 private:
  Duration history_duration_;
  int64_t last_revision_ = 0;
  /// By revision.
  std::map<int64_t, TimePoint> due_times_;
  TimePoint next_time_;
};

}  // namespace fidelis
