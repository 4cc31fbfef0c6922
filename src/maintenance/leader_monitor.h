#pragma once

#include <functional>

#include "base/mutex.h"
#include "cluster/failure_monitor.h"
#include "cluster/leader_choice.h"

namespace fidelis {

struct UnreachableMachines {
  uint32_t count = 0;
  /// As proto::ProbeLeaderResponse::unreachable_machine_checksum.
  uint32_t checksum = 0;
};

/// The maintenance leader's answer to a probe.
struct LeaderReport {
  UnreachableMachines unreachable_machines;
  /// The machines whose transfers fail.
  size_t excluded_machine_count = 0;
};

/// Decides when this coordinator replaces the maintenance leader. It does no I/O. Thread-safe.
class LeaderMonitor {
 public:
  /// `clock` must outlive the monitor.
  explicit LeaderMonitor(const MonotonicClock& clock) : clock_(clock) {}

  /// Call in every round. A new `term_revision` discards what is known of the previous leader.
  void set_term(int64_t term_revision, bool is_own);
  /// `report` is empty if the probe failed while etcd had no quorum, which is no fault of the
  /// leader.
  void record_probe(const LeaderReport& report);
  void record_failed_probe();
  /// Compares the machines that the leader and this coordinator reach. `tolerated_count` is that of
  /// count_tolerated_unreachable_machines(). `count_own_machines` may block, and is called only if
  /// `min_own_count`, a lower bound of its result, could make this coordinator the better leader.
  void compare_reachability(size_t tolerated_count, size_t min_own_count,
                            const std::function<UnreachableMachines()>& count_own_machines);

  /// `is_failure_confirmed` may block, and returns whether a majority of the voters has the same
  /// get_failed_term_revision().
  bool is_replacement_due(const std::function<bool()>& is_failure_confirmed) const;
  /// The term of the leader that has failed the latest probe, or else zero.
  int64_t get_failed_term_revision() const;

 private:
  struct Term {
    int64_t revision = 0;
    bool is_own = false;
    PeerObservations observations;
    LeaderReport report;
    /// The latest `excluded_machine_count` other than 0, and when it stops counting.
    size_t recent_exclusion_count = 0;
    TimePoint exclusion_end_time;
    LeaderHysteresis hysteresis;
    /// The result of the latest comparison.
    bool is_transfer_due = false;
  };

  const MonotonicClock& clock_;
  mutable Mutex mutex_;
  Term term_ FIDELIS_GUARDED_BY(mutex_);
  bool has_led_ FIDELIS_GUARDED_BY(mutex_) = false;
  /// Until then, this former leader replaces no other because of its excluded machines.
  TimePoint cooldown_end_time_ FIDELIS_GUARDED_BY(mutex_) = TimePoint::min();
};

}  // namespace fidelis
