#include "maintenance/leader_monitor.h"

#include <array>

#include "cluster/fault_policy.h"
#include "cluster/timeouts.h"

namespace fidelis {
namespace {

/// Exceeds the time until a failed transfer fails again, also under a new leader.
constexpr Duration kCooldownDuration = 5min;
/// A target's success with one stripe ends its exclusion, although other stripes keep failing. That
/// must not restart kMaintenanceTransferDelay.
constexpr Duration kExclusionHoldDuration = 15s;
constexpr const char* kLeaderName = "leader";

LeaderCandidate make_candidate(std::string name, size_t unreachable_count, size_t tolerated_count) {
  LeaderCandidate candidate{.name = std::move(name)};
  candidate.set_fault(LeaderFault::kUnreachableMachines, unreachable_count > kToleratedLossCount);
  candidate.set_fault(LeaderFault::kNoRepairTarget, unreachable_count > tolerated_count);
  return candidate;
}

}  // namespace

void LeaderMonitor::set_term(int64_t term_revision, bool is_own) {
  const MutexLock lock(mutex_);
  // The cooldown lasts while transfers keep failing, so those failures elect each process only
  // once.
  if (const TimePoint now = clock_.get_time();
      is_own || (term_.report.excluded_machine_count != 0 && now < cooldown_end_time_)) {
    cooldown_end_time_ = now + kCooldownDuration;
  }
  has_led_ |= is_own;
  if (term_revision != term_.revision) term_ = {.revision = term_revision, .is_own = is_own};
}

void LeaderMonitor::record_probe(const LeaderReport& report) {
  const MutexLock lock(mutex_);
  const TimePoint now = clock_.get_time();
  term_.report = report;
  term_.observations.record_response(now);
  if (report.excluded_machine_count != 0) {
    term_.recent_exclusion_count = report.excluded_machine_count;
    term_.exclusion_end_time = now + kExclusionHoldDuration;
  } else if (now < term_.exclusion_end_time) {
    term_.report.excluded_machine_count = term_.recent_exclusion_count;
  }
}

void LeaderMonitor::record_failed_probe() {
  const MutexLock lock(mutex_);
  term_.report = {};
  term_.observations.record_failure(clock_.get_time());
}

void LeaderMonitor::compare_reachability(
    size_t tolerated_count, size_t min_own_count,
    const std::function<UnreachableMachines()>& count_own_machines) {
  MutexLock lock(mutex_);
  const Term term = term_;
  const size_t leader_count = term.report.unreachable_machines.count;
  const size_t excluded_count = term.report.excluded_machine_count;
  const bool considers_exclusions = leader_count != 0 && excluded_count != 0 &&
                                    leader_count + excluded_count > tolerated_count &&
                                    clock_.get_time() >= cooldown_end_time_;
  lock.unlock();
  if (term.is_own) return;

  // Machines that are really down are unreachable for a successor too.
  const auto list_candidates = [&](size_t own_count, bool has_other_machines) {
    LeaderCandidate leader = make_candidate(kLeaderName, leader_count, tolerated_count);
    leader.set_fault(LeaderFault::kFewerMachines, own_count + kToleratedLossCount < leader_count);
    // Another set that is no larger omits a machine, which may be the missing source or target.
    leader.set_fault(LeaderFault::kFailingTransfers,
                     considers_exclusions && own_count <= leader_count && has_other_machines);
    return std::array{leader, make_candidate("follower", own_count, tolerated_count)};
  };
  auto candidates = list_candidates(min_own_count, /*has_other_machines=*/true);
  const auto is_chosen = [&] {
    return choose_leader(candidates, kLeaderName)->name != kLeaderName;
  };
  if (is_chosen()) {
    const UnreachableMachines own = count_own_machines();
    candidates =
        list_candidates(own.count, own.checksum != term.report.unreachable_machines.checksum);
  }
  const MutexLock result_lock(mutex_);
  if (term_.revision != term.revision) return;
  const auto fault = term_.hysteresis.update_candidates(candidates, kLeaderName, clock_.get_time());
  term_.is_transfer_due = fault || (term_.is_transfer_due && is_chosen());
}

bool LeaderMonitor::is_replacement_due(const std::function<bool()>& is_failure_confirmed) const {
  MutexLock lock(mutex_);
  if (term_.is_transfer_due) return true;
  const Health health =
      term_.observations.get_health(kMaintenanceLeaderThresholds, clock_.get_time());
  const bool has_led = has_led_;
  lock.unlock();
  // Each process relies on its own probes only once. Coordinators that reach etcd but not each
  // other would otherwise replace each other endlessly.
  return health == Health::kDown && (!has_led || is_failure_confirmed());
}

int64_t LeaderMonitor::get_failed_term_revision() const {
  const MutexLock lock(mutex_);
  return term_.observations.get_failure_count() != 0 ? term_.revision : 0;
}

}  // namespace fidelis
