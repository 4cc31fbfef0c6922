#include <algorithm>
#include <tuple>
#include <utility>

#include "etcd/membership_policy.h"
#include "etcd/voter_set.h"
#include "tests/unit/catalog_simulation/simulated_cluster.h"

namespace fidelis::simulation {

Mask SimulatedCluster::get_reachable_machines(size_t machine_index) const {
  const bool is_isolated = (isolated_ & make_mask(machine_index)) != 0;
  return get_active_machines() & (is_isolated ? isolated_ : ~isolated_);
}

Mask SimulatedCluster::get_running_peers(size_t machine_index) const {
  const Disk& disk = machines_[machine_index].disk;
  Mask peers = 0;
  for (const size_t index : Indexes{get_reachable_machines(machine_index)}) {
    const Machine& peer = machines_[index];
    if (peer.process.runs_member && peer.disk.log_index == disk.log_index) {
      peers |= make_mask(index);
    }
  }
  return peers;
}

size_t SimulatedCluster::get_quorum_count(size_t machine_index) const {
  return (count_bits(epochs_[machines_[machine_index].disk.epoch_index].voters) / 2) + 1;
}

bool SimulatedCluster::has_leader(size_t machine_index) const {
  return machines_[machine_index].process.runs_member &&
         count_bits(get_running_peers(machine_index)) >= get_quorum_count(machine_index);
}

RaftLog& SimulatedCluster::get_log(size_t machine_index) {
  return logs_[machines_[machine_index].disk.log_index.value()];
}

ContentVersion SimulatedCluster::get_version(size_t machine_index) const {
  const Disk& disk = machines_[machine_index].disk;
  const int64_t revision = disk.damaged_revision.value_or(disk.revision);
  return {revision, make_digest_lookup(machine_index)(revision).value()};
}

DigestLookup SimulatedCluster::make_digest_lookup(size_t machine_index) const {
  return [this, machine_index](int64_t revision) -> std::optional<uint64_t> {
    const Disk& disk = machines_[machine_index].disk;
    if (revision > disk.damaged_revision.value_or(disk.revision)) return std::nullopt;
    // A record stands for its whole history.
    return revision == 0 ? 0 : logs_[disk.log_index.value()].events[revision - 1] + 1;
  };
}

void SimulatedCluster::adopt_epoch(size_t machine_index, size_t epoch_index) {
  Machine& machine = machines_[machine_index];
  if (epoch_index == machine.disk.epoch_index ||
      !is_newer_membership(epochs_[epoch_index].membership,
                           epochs_[machine.disk.epoch_index].membership)) {
    return;
  }
  check_adoption(machine_index, epoch_index);
  machine.disk.epoch_index = epoch_index;
  machine.disk.log_index.reset();
  machine.process.runs_member = machine.process.is_verified = false;
}

bool SimulatedCluster::run_supervisor(size_t machine_index) {
  const Mask reachable = get_reachable_machines(machine_index);
  const Disk& disk = machines_[machine_index].disk;
  for (const size_t index : Indexes{reachable}) {
    adopt_epoch(machine_index, machines_[index].disk.epoch_index);
  }
  const Mask voters = epochs_[disk.epoch_index].voters & reachable;
  for (const size_t index : Indexes{voters}) adopt_epoch(index, disk.epoch_index);
  for (const size_t index : Indexes{voters}) {
    if (!has_leader(index)) continue;
    if ((voters & make_mask(machine_index)) != 0) {
      join_log(machine_index, machines_[index].disk.log_index.value());
    }
    return true;
  }
  return start_without_quorum(disk.epoch_index, voters);
}

bool SimulatedCluster::start_without_quorum(size_t epoch_index, Mask voters) {
  const Epoch& epoch = epochs_[epoch_index];
  if (count_bits(voters) <= kToleratedLossCount) return false;
  std::vector<proto::SupervisorReport> reports(count_bits(voters));
  auto report = reports.begin();
  for (const size_t index : Indexes{voters}) {
    const Disk& disk = machines_[index].disk;
    report->mutable_candidate()->set_peer_address(std::to_string(index));
    report->set_has_data(disk.log_index.has_value());
    report->set_last_term(disk.log_index ? kBootstrapTerm + 1 + *disk.log_index : 0);
    (report++)->set_last_index(disk.log_index ? disk.revision : 0);
  }
  Mask started = 0;
  std::pair<std::optional<size_t>, int64_t> longest_log;
  report = reports.begin();
  for (const size_t index : Indexes{voters}) {
    // Borrowed, since a copy would take most of the simulation's time.
    report->unsafe_arena_set_allocated_membership(&epochs_[epoch_index].membership);
    const StartDecision decision = decide_start(*report, reports, true);
    std::ignore = (report++)->unsafe_arena_release_membership();
    if (decision == StartDecision::kTooFewLogs) return false;
    if (decision == StartDecision::kBootstrap) started = voters;
    if (decision != StartDecision::kColdStart) continue;
    started |= make_mask(index);
    longest_log =
        std::max(longest_log, {machines_[index].disk.log_index, machines_[index].disk.revision});
  }
  faulty_voters_ |= reverted_nodes_ | (epoch.voters & ~voters);
  RaftLog& log = logs_.emplace_back(
      RaftLog{.epoch_index = epoch_index, .faulty_voters = faulty_voters_ & epoch.voters});
  last_term_ = 0;
  log.summary.position.epoch_number = get_epoch_number(epoch.membership.epoch());
  for (int64_t index = 0; index < longest_log.second; ++index) {
    append_event(log, records_[logs_[longest_log.first.value()].events[index]].content.event());
  }
  for (const size_t index : Indexes{started}) join_log(index, logs_.size() - 1);
  return true;
}

void SimulatedCluster::join_log(size_t machine_index, size_t log_index) {
  auto& [disk, backup, process] = machines_[machine_index];
  if (!disk.log_index) disk.damaged_revision.reset();
  if (disk.log_index != log_index) process.is_verified = false;
  process.runs_member = true;
  disk.log_index = log_index;
  disk.revision = std::ssize(logs_[log_index].events);
  if (disk.damaged_revision > disk.revision) disk.damaged_revision = disk.revision;
}

bool SimulatedCluster::verify_member(size_t machine_index) {
  machines_[machine_index].process.is_disputed = false;
  if (!has_leader(machine_index)) return false;
  auto& [disk, backup, process] = machines_[machine_index];
  std::vector<VoterReading> readings;
  readings.reserve(machines_.size());
  for (const size_t index : Indexes{get_running_peers(machine_index)}) {
    join_log(index, disk.log_index.value());
    readings.push_back({get_version(index), machines_[index].process.is_verified});
  }
  const ContentVersion version = get_version(machine_index);
  const MemberVerdict verdict =
      rules_.judge_member(readings, count_bits(epochs_[disk.epoch_index].voters), version.revision,
                          make_digest_lookup(machine_index));
  process.is_disputed = verdict == MemberVerdict::kDisputed;
  if (verdict == MemberVerdict::kDamaged) {
    disk.damaged_revision.reset();
    process.is_verified = false;
  }
  if (verdict != MemberVerdict::kVerified) return false;
  if (!std::exchange(process.is_verified, true)) process.required_version = version;
  return true;
}

std::optional<int64_t> SimulatedCluster::collect_votes(size_t machine_index,
                                                       ContentVersion version) {
  int64_t highest_revision = 0;
  size_t vote_count = 0;
  for (Mask voters = get_running_peers(machine_index); voters != 0;) {
    const size_t index = draw_machine(voters);
    voters &= ~make_mask(index);
    Process& voter = machines_[index].process;
    if (!voter.is_verified) continue;
    voter.required_version = cast_vote(voter.required_version, version, make_digest_lookup(index));
    if (!is_vote_counted(voter.required_version, version.revision,
                         make_digest_lookup(machine_index))) {
      continue;
    }
    highest_revision = std::max(highest_revision, voter.required_version.revision);
    if (++vote_count == get_quorum_count(machine_index)) return highest_revision;
  }
  return std::nullopt;
}

}  // namespace fidelis::simulation
