#include <fmt/format.h>

#include <algorithm>

#include "base/random.h"
#include "etcd/etcd_config.h"
#include "tests/unit/catalog_simulation/simulated_cluster.h"

namespace fidelis::simulation {

Outcome run_schedule(uint64_t seed, const Rules& rules, bool is_traced) {
  return SimulatedCluster(seed, rules, is_traced).run_schedule();
}

SimulatedCluster::SimulatedCluster(uint64_t seed, const Rules& rules, bool is_traced)
    : rules_(rules), is_traced_(is_traced), random_state_(mix_bits(seed)) {
  moves_record_set_ = draw_index(3) == 0;
  machines_.resize(moves_record_set_ ? 11 + draw_index(4) : kVoterCount + draw_index(5));
  all_machines_ = make_mask(machines_.size()) - 1;
  sets_.push_back({.members = list_nodes(all_machines_)});
  if (draw_index(moves_record_set_ ? 8 : 2) != 0) {
    Topology topology;
    const size_t rack_count = moves_record_set_ ? 2 + draw_index(7) : kMinTolerantRackCount;
    // The last machines are in different racks, and the others are in the first two.
    for (const size_t index : Indexes{all_machines_}) {
      const size_t rack_index = machines_.size() - 1 - index;
      topology.set_rack(std::to_string(index),
                        std::to_string(rack_index < rack_count ? rack_index : draw_index(2)));
    }
    policy_ = FaultPolicy(std::move(topology));
  }
  Epoch& epoch = epochs_.emplace_back();
  epoch.voters = make_mask(kVoterCount) - 1;
  for (int index = 0; index < kVoterCount; ++index) epoch.membership.add_members();
}

Outcome SimulatedCluster::run_schedule() {
  constexpr int kStepCount = 80;
  run_background_tasks();
  for (int step = 0; step < kStepCount && outcome_.violation == Violation::kNone; ++step) {
    time_ += draw_index(300) * 1ms;
    if (get_active_machines() == 0 || draw_index(3) == 0) {
      moves_record_set_&& draw_index(8) != 0 ? inject_outage() : inject_fault();
      if (moves_record_set_) run_background_tasks();
    } else {
      run_request();
    }
  }
  outcome_.has_excess_faults = has_excess_faults_;
  if (outcome_.violation == Violation::kNone) check_final_recovery();
  return outcome_;
}

size_t SimulatedCluster::draw_index(size_t count) { return mix_bits(++random_state_) % count; }

size_t SimulatedCluster::draw_machine(Mask machines) {
  Indexes indexes{machines};
  for (size_t count = draw_index(count_bits(machines)); count > 0; --count) ++indexes;
  return *indexes;
}

Mask SimulatedCluster::draw_machines(Mask machines, size_t max_count) {
  while (count_bits(machines) > max_count) machines &= ~make_mask(draw_machine(machines));
  return machines;
}

void SimulatedCluster::trace_step(const char* name, Mask machines) const {
  if (!is_traced_) return;
  fmt::print("{}", name);
  for (const size_t index : Indexes{machines}) fmt::print(" {}", index);
  fmt::print("\n");
}

void SimulatedCluster::crash_machines(Mask machines) {
  for (const size_t index : Indexes{machines}) machines_[index].process = {};
  paused_ &= ~machines;
  const auto has_crashed = [&](const auto& task) {
    return (machines & make_mask(task.machine_index)) != 0;
  };
  std::erase_if(writes_, has_crashed);
  std::erase_if(changes_, has_crashed);
}

void SimulatedCluster::inject_outage() {
  // Most outages follow the border of a present or former set, where quorums are most at risk.
  const RecordSet& set = sets_[sets_.size() - 1 - draw_index(std::min<size_t>(sets_.size(), 4))];
  const Mask members = make_mask(set.members);
  Mask victims = draw_machines(members, draw_index(5));
  if (draw_index(2) == 0) victims |= all_machines_ & ~members;
  switch (draw_index(8)) {
    case 0:
    case 1:
      drained_ =
          draw_machines(members, std::min(3 + draw_index(5), machines_.size() - kVoterCount));
      return trace_step("drain only", drained_);
    case 2:
      stopped_ = victims;
      crash_machines((all_machines_ & ~paused_) | victims);
      return trace_step("cut the power, and start all but", victims);
    case 3:
      isolated_ = victims;
      return trace_step("isolate only", victims);
    case 4:
      paused_ = changes_.empty() ? draw_machines(epochs_.back().voters, kQuorumCount)
                                 : make_mask(changes_.back().machine_index);
      return trace_step("pause only", paused_);
    case 5:
      paused_ = 0;
      return trace_step("resume", all_machines_);
    case 6:
      paused_ = 0;
      trace_step("resume", all_machines_);
      [[fallthrough]];
    default:
      stopped_ = isolated_ = 0;
      return trace_step("start and reconnect", all_machines_);
  }
}

void SimulatedCluster::inject_fault() {
  Mask victims = draw_machines(all_machines_, 1 + draw_index(4));
  const auto change_disks = [&](const char* name, auto change_machine) {
    trace_step(name, victims);
    crash_machines(victims);
    for (const size_t index : Indexes{victims}) change_machine(machines_[index]);
  };
  switch (draw_index(12)) {
    case 0:
      stopped_ = victims;
      return change_disks("run all but", [](Machine&) {});
    case 1:
      victims = draw_machines(epochs_.back().voters, 3 + draw_index(2));
      [[fallthrough]];
    case 2:
      paused_ = victims;
      return trace_step("pause only", victims);
    case 3:
      isolated_ = victims;
      return trace_step("isolate only", victims);
    case 4:
      victims = all_machines_ & ~paused_;
      return change_disks("back up and restart",
                          [](Machine& machine) { machine.backup = machine.disk; });
    case 5:
      victims = draw_machines(victims, 1 + draw_index(3));
      reverted_nodes_ |= victims;
      return change_disks("swap the disk and its backup on",
                          [](Machine& machine) { std::swap(machine.disk, machine.backup); });
    case 6:
      if (draw_index(2) == 0) victims = get_active_machines();
      faulty_voters_ |= victims;
      return change_disks("delete the coordinator's files on", [](Machine& machine) {
        machine.disk.epoch_index = 0;
        machine.disk.log_index.reset();
      });
    case 7:
      // The voter check promises nothing for identical damage on a majority of 4 voters.
      victims &= make_mask(kToleratedLossCount - 1) - 1;
      return change_disks("hide the last revision on", [](Machine& machine) {
        if (machine.disk.revision > 0) machine.disk.damaged_revision = machine.disk.revision - 1;
      });
    case 8:
      victims = draw_machines(victims, 1);
      reverted_nodes_ |= victims;
      return change_disks("erase the disk of", [](Machine& machine) { machine.disk = {}; });
    default:
      stopped_ = paused_ = isolated_ = 0;
      return trace_step("start, resume and reconnect", all_machines_);
  }
}

void SimulatedCluster::run_background_tasks() {
  trace_step("run the supervisors and the guards of", get_active_machines());
  for (const size_t index : Indexes{get_active_machines()}) run_supervisor(index);
  for (const size_t index : Indexes{get_active_machines()}) {
    if (!is_serving(index) && verify_member(index) && !get_log(index).is_admitted) run_guard(index);
  }
}

void SimulatedCluster::run_request() {
  const size_t machine_index = draw_machine(get_active_machines());
  const Mask machine = make_mask(machine_index);
  advance_changes(draw_index(2));
  switch (draw_index(moves_record_set_ ? 11 : 9)) {
    case 0:
    case 1:
      return run_background_tasks();
    case 2:
    case 9:
    case 10:
      trace_step("run the supervisor and the guard of", machine);
      run_supervisor(machine_index);
      run_guard(machine_index);
      return advance_changes(draw_index(kChangeStepCount + 2));
    case 3: {
      const bool allows_incomplete = draw_index(moves_record_set_ ? 16 : 2) == 0;
      trace_step(allows_incomplete ? "force a recovery on" : "recover on", machine);
      for (size_t count = 1 + draw_index(5); count > 0; --count) {
        recover_catalog(machine_index, allows_incomplete);
        if (is_serving(machine_index)) return;
      }
      return;
    }
    case 4:
      trace_step("write on", machine);
      begin_write(machine_index);
      [[fallthrough]];
    case 5:
      for (size_t count = 1 + draw_index(5); count > 0; --count) {
        for (auto write = writes_.begin(); write != writes_.end();) {
          const bool is_paused = (paused_ & make_mask(write->machine_index)) != 0;
          write = is_paused || advance_write(*write) ? write + 1 : writes_.erase(write);
        }
      }
      return;
    default:
      for (const size_t index : Indexes{draw_machines(get_active_machines(), 4)}) {
        trace_step(read_catalog(index) ? "read on" : "fail to read on", make_mask(index));
      }
  }
}

void SimulatedCluster::report_violation(Violation violation) {
  if (outcome_.violation == Violation::kNone) outcome_.violation = violation;
}

/// A read has every acknowledged change, unless more than 3 machines' faults hide it.
void SimulatedCluster::check_read(size_t machine_index, int64_t revision) {
  const RaftLog& log = get_log(machine_index);
  const Process& process = machines_[machine_index].process;
  const Mask visible_changes = collect_changes(log, revision);
  for (const RaftLog& origin : logs_) {
    for (const size_t change_index : Indexes{origin.acknowledged_changes & ~visible_changes}) {
      if (&origin == &log || (log.listed_changes & make_mask(change_index)) != 0) {
        report_violation(&origin == &log ? Violation::kStaleMember : Violation::kLostChange);
      } else if (origin.epoch_index > log.epoch_index) {
        // A claim whose machines had all lost or missed the reader's epoch cannot exceed it.
        const Mask claim_machines = epochs_[origin.epoch_index].claim_machines & ~reverted_nodes_;
        const bool is_ordered =
            log.epoch_index == 0 || (claim_machines & epochs_[log.epoch_index].claim_machines) != 0;
        const bool is_claim_hidden = has_excess_faults_ &&
                                     origin.epoch_index < process.probed_epoch_count &&
                                     count_bits(process.probed_machines) > kToleratedLossCount &&
                                     (process.probed_machines & claim_machines) == 0;
        if (is_ordered && !is_claim_hidden) report_violation(Violation::kStaleEpoch);
      } else if (origin.epoch_index < log.epoch_index) {
        const Mask witnesses = ~log.unlisted_machines & ~reverted_nodes_;
        const bool is_ordered =
            origin.summary.position.epoch_number < log.summary.position.epoch_number;
        if (is_ordered && (change_holders_[change_index] & witnesses) != 0) {
          report_violation(Violation::kLostChange);
        }
      } else if (count_bits(log.faulty_voters) <= kToleratedLossCount &&
                 count_bits(epochs_[log.epoch_index].voters) == kVoterCount) {
        report_violation(Violation::kLostChange);
      }
    }
  }
}

/// A recovered catalog yields only to a later recovery, unless faults hid the earlier claim.
void SimulatedCluster::check_adoption(size_t machine_index, size_t epoch_index) {
  const Disk& disk = machines_[machine_index].disk;
  if (disk.log_index && get_log(machine_index).restored_revision != 0 &&
      epoch_index < disk.epoch_index &&
      (epochs_[epoch_index].claim_machines & epochs_[disk.epoch_index].claim_machines &
       ~reverted_nodes_) != 0) {
    report_violation(Violation::kEpochRegression);
  }
}

void SimulatedCluster::check_final_recovery() {
  constexpr int kMaxRoundCount = 6;
  stopped_ = paused_ = isolated_ = 0;
  is_healed_ = true;
  RaftLog recorded;
  list_replicas(all_machines_, &recorded);
  for (int round = 0; round < kMaxRoundCount; ++round) {
    run_background_tasks();
    // The damaged machines are the first ones.
    const size_t machine_index = std::bit_width(epochs_[machines_[0].disk.epoch_index].voters) - 1;
    run_guard(machine_index);
    if (const std::optional<Mask> changes = read_catalog(machine_index)) {
      if ((recorded.listed_changes & ~*changes) != 0) break;
      return check_rack_losses(machine_index);
    }
    recover_catalog(machine_index, true);
  }
  report_violation(Violation::kNotRecovered);
}

}  // namespace fidelis::simulation
