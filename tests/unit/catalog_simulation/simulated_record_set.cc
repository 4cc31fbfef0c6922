#include <algorithm>
#include <unordered_map>
#include <utility>

#include "tests/unit/catalog_simulation/simulated_cluster.h"

namespace fidelis::simulation {

const MachineList& list_nodes(Mask machines) {
  // Cached, since building them would take most of the simulation's time.
  thread_local std::unordered_map<Mask, MachineList> lists;
  const auto [entry, is_new] = lists.try_emplace(machines);
  for (const size_t index : Indexes{is_new ? machines : 0}) {
    entry->second[std::to_string(index)].insert(index);
  }
  return entry->second;
}

Mask make_mask(const MachineList& nodes) {
  Mask machines = 0;
  for (const auto& [machine, node_ids] : nodes) machines |= make_mask(*node_ids.begin());
  return machines;
}

const RecordSet& SimulatedCluster::read_record_set(Mask machines, const RecordSet* known) const {
  const RecordSet* latest = known != nullptr ? known : &sets_.front();
  for (const size_t index : Indexes{machines}) {
    const RecordSet& set = sets_[machines_[index].disk.set_index];
    if (set.version > latest->version) latest = &set;
  }
  return *latest;
}

void SimulatedCluster::record_quorum_faults(const RecordSet& set, Mask machines) {
  if (has_excess_faults_ || !has_write_quorum(set, list_nodes(machines))) return;
  for (const MachineList* members : {&set.members, &set.successor}) {
    has_excess_faults_ |=
        count_bits(make_mask(*members) & (~machines | reverted_nodes_)) > kToleratedLossCount;
  }
}

Mask SimulatedCluster::write_record_set(RecordSet set, const RaftLog& log, int64_t term,
                                        Mask machines) {
  const uint32_t epoch_number = log.summary.position.epoch_number;
  const auto [former_epoch_number, former_term, write_count] = set.version;
  set.version = {epoch_number,
                 former_epoch_number == epoch_number ? std::max(term, former_term) : term,
                 write_count + 1};
  trace_step("write the set of", make_mask(set.members));
  trace_step("  with the successor", make_mask(set.successor));
  sets_.push_back(std::move(set));
  Mask holders = machines;
  for (const size_t index : Indexes{machines}) {
    size_t& set_index = machines_[index].disk.set_index;
    const bool is_later = sets_.back().version > sets_[set_index].version;
    if (put_records(index, log, 0) && (is_later || !rules_.keeps_later_set)) {
      set_index = sets_.size() - 1;
    } else {
      holders = 0;
    }
  }
  return holders;
}

int64_t SimulatedCluster::read_change_revision(const RaftLog& log, Mask machines) const {
  CatalogPosition position = select_change_position(
      {log.summary.position.epoch_number, 0, log.term}, read_record_set(machines).version);
  for (const size_t index : Indexes{machines}) {
    position = select_change_position(position, machines_[index].disk.reserved_version);
  }
  return position.revision;
}

void SimulatedCluster::begin_change(size_t machine_index) {
  const size_t log_index = machines_[machine_index].disk.log_index.value();
  RaftLog& log = logs_[log_index];
  const Mask nodes = get_reachable_machines(machine_index);
  const RecordSet& current = read_record_set(nodes);
  // The leader needs a lease.
  if (!rules_.has_change_quorum(current, list_nodes(nodes))) return;
  record_quorum_faults(current, nodes);
  const Mask candidates = count_bits(nodes & ~drained_) > kToleratedLossCount ? ~drained_ : nodes;
  const MachineList target =
      rules_.select_members(current, list_nodes(nodes & candidates), {}, policy_);
  std::erase_if(changes_, [&](const auto& other) { return other.machine_index == machine_index; });
  // The revision grows by more than a reservation adds.
  log.term = last_term_ += 100;
  PendingChange change{machine_index, log_index, log.term, rules_.begin_set_change(current, target),
                       rules_.keeps_revision_without_change ? 0 : log.term};
  // A leader that checks its term after the reservation has reserved within that term.
  if (rules_.checks_leader_term && !reserve_version(change)) return;
  changes_.push_back(std::move(change));
}

bool SimulatedCluster::reserve_version(PendingChange& change) {
  if (std::exchange(change.is_reserved, true) || change.set.successor.empty()) return true;
  const RaftLog& log = logs_[change.log_index];
  const Mask nodes = get_reachable_machines(change.machine_index);
  change.revision = read_change_revision(log, nodes);
  for (const size_t index : Indexes{rules_.reserves_version ? nodes : 0}) {
    if (!put_records(index, log, 0)) return false;
    machines_[index].disk.reserved_version = {log.summary.position.epoch_number, change.revision,
                                              1};
  }
  return true;
}

bool SimulatedCluster::advance_change(PendingChange& change) {
  const RaftLog& log = logs_[change.log_index];
  const Mask nodes = get_reachable_machines(change.machine_index);
  if (change.is_recorded) {
    if (machines_[change.machine_index].disk.log_index != change.log_index ||
        !verify_member(change.machine_index) || log.term != change.term ||
        rules_.judge_catalog(log.summary, list_replicas(nodes, nullptr)) !=
            CatalogVerdict::kCurrent ||
        !rules_.has_change_quorum(change.set, list_nodes(nodes))) {
      return false;
    }
    record_quorum_faults(change.set, nodes);
    const Mask targets = draw_machines(nodes & make_mask(change.set.successor), kRecordCopyCount);
    for (const size_t index : Indexes{rules_.copies_events ? targets : 0}) {
      if (!put_records(index, log, std::ssize(log.events))) return false;
    }
    change.set = finish_set_change(change.set);
    change.is_recorded = false;
    ++outcome_.set_change_count;
    return true;
  }
  if (!reserve_version(change)) return false;
  // The leader may crash after some of the writes.
  const Mask targets = !is_healed_ && draw_index(8) == 0 ? draw_machines(nodes, 2) : nodes;
  const Mask holders = write_record_set(change.set, log, change.revision, targets);
  trace_step("  on", targets);
  change.set = sets_.back();
  change.is_recorded = targets == nodes && !change.set.successor.empty() &&
                       rules_.has_change_quorum(change.set, list_nodes(holders));
  if (change.is_recorded) record_quorum_faults(change.set, holders);
  return change.is_recorded;
}

void SimulatedCluster::advance_changes(size_t step_count) {
  for (; step_count > 0; --step_count) {
    for (auto change = changes_.begin(); change != changes_.end();) {
      const bool is_paused = (paused_ & make_mask(change->machine_index)) != 0;
      change = is_paused || advance_change(*change) ? change + 1 : changes_.erase(change);
      if (!is_paused) check_possible_listings();
    }
  }
}

void SimulatedCluster::reset_record_set(size_t machine_index) {
  const Mask nodes = get_reachable_machines(machine_index);
  const RecordSet& current = read_record_set(nodes);
  if (has_write_quorum(current, list_nodes(nodes))) return;
  const RaftLog& log = get_log(machine_index);
  write_record_set({current.version, list_nodes(nodes)}, log, read_change_revision(log, nodes),
                   nodes);
}

/// A read quorum has a record of every acknowledged change.
void SimulatedCluster::check_listing(Mask machines) {
  record_quorum_faults(read_record_set(machines), machines);
  const Mask changes = collect_recorded_changes(machines);
  for (const RaftLog& log : logs_) {
    if (!has_excess_faults_ && (log.acknowledged_changes & ~changes) != 0) {
      report_violation(Violation::kUnlistedChange);
    }
  }
}

/// Whichever machines would start after a power cut now, they are a read quorum only with a record
/// of every acknowledged change.
void SimulatedCluster::check_possible_listings() {
  for (size_t change_index = 0; change_index < change_holders_.size(); ++change_index) {
    if (has_excess_faults_ || change_holders_[change_index] == 0) continue;
    Mask machines = all_machines_ & ~reverted_nodes_;
    for (const size_t index : Indexes{machines}) {
      if ((collect_recorded_changes(make_mask(index)) & make_mask(change_index)) != 0) {
        machines &= ~make_mask(index);
      }
    }
    while (count_bits(machines) > kToleratedLossCount) {
      const RecordSet& set = read_record_set(machines);
      if (rules_.check_read_quorum(set, list_nodes(machines))) {
        trace_step("a read quorum lacks a change:", machines);
        return report_violation(Violation::kUnlistedChange);
      }
      for (const size_t index : Indexes{machines}) {
        if (&sets_[machines_[index].disk.set_index] == &set) machines &= ~make_mask(index);
      }
    }
  }
}

Mask SimulatedCluster::collect_recorded_changes(Mask machines) const {
  Mask records = 0;
  Mask changes = 0;
  for (const size_t index : Indexes{machines}) records |= machines_[index].disk.records;
  for (const size_t index : Indexes{records}) changes |= records_[index].changes;
  return changes;
}

/// Once the set has settled, the machines outside any two racks are a read quorum.
void SimulatedCluster::check_rack_losses(size_t machine_index) {
  if (!policy_.tolerates_rack_loss()) return;
  drained_ = 0;
  advance_changes(kChangeStepCount);
  // The first may only finish an interrupted change.
  for (int round = 0; round < 2; ++round) {
    run_guard(machine_index);
    advance_changes(kChangeStepCount);
  }
  const std::string first = std::to_string(draw_machine(all_machines_));
  const std::string second = std::to_string(draw_machine(all_machines_));
  Mask survivors = 0;
  for (const auto& [machine, node_ids] : list_nodes(all_machines_)) {
    const Topology& topology = policy_.get_topology();
    if (!topology.is_same_rack(machine, first) && !topology.is_same_rack(machine, second)) {
      survivors |= make_mask(*node_ids.begin());
    }
  }
  if (!check_read_quorum(read_record_set(survivors), list_nodes(survivors))) {
    return report_violation(Violation::kRackDependence);
  }
  check_listing(survivors);
}

}  // namespace fidelis::simulation
