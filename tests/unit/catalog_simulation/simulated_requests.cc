#include <algorithm>

#include "catalog/event_history.h"
#include "catalog/history_merge.h"
#include "etcd/etcd_config.h"
#include "etcd/voter_set.h"
#include "tests/unit/catalog_simulation/simulated_cluster.h"

namespace fidelis::simulation {

RecordSummary SimulatedCluster::list_replicas(Mask machines, RaftLog* log) {
  RecordSummary summary{.lowest_fence = machines_[*Indexes{machines}].disk.fence};
  Mask records = 0;
  for (const size_t index : Indexes{machines}) {
    const Disk& disk = machines_[index].disk;
    summary.lowest_fence = std::min(summary.lowest_fence, disk.fence);
    summary.highest_fence = std::max(summary.highest_fence, disk.fence);
    summary.watermark = std::max(summary.watermark, disk.watermark);
    records |= disk.records;
  }
  for (const size_t index : Indexes{records}) {
    summary.event_record_names.insert(records_[index].name);
    if (log != nullptr) log->listed_changes |= records_[index].changes;
  }
  return summary;
}

void SimulatedCluster::append_event(RaftLog& log, const proto::CatalogEvent& event) {
  const std::string name = make_record_name(event);
  log.events.push_back(std::ranges::find(records_, name, &Record::name) - records_.begin());
  if (log.events.back() == records_.size()) {
    FIDELIS_CHECK(records_.size() < 64);
    Record& record = records_.emplace_back();
    record.name = name;
    *record.content.mutable_event() = event;
    for (const auto& write : event.writes()) record.changes |= make_mask(std::stoul(write.key()));
  }
  add_to_summary(event, name, log.summary);
  log.summary.position.sequence = event.sequence();
}

bool SimulatedCluster::put_records(size_t node_index, const RaftLog& log, int64_t revision) {
  Disk& disk = machines_[node_index].disk;
  const auto fence = rules_.apply_record_write(disk.fence, log.summary.position.epoch_number);
  if (!fence) return false;
  disk.fence = *fence;
  for (int64_t index = 0; index < revision; ++index) disk.records |= make_mask(log.events[index]);
  return true;
}

Mask SimulatedCluster::collect_changes(const RaftLog& log, int64_t revision) const {
  Mask changes = 0;
  for (int64_t index = 0; index < revision; ++index) changes |= records_[log.events[index]].changes;
  return changes;
}

bool SimulatedCluster::is_serving(size_t machine_index) {
  return machines_[machine_index].process.is_verified && get_log(machine_index).is_admitted &&
         !get_log(machine_index).summary.is_refused &&
         get_version(machine_index).revision >= get_log(machine_index).restored_revision;
}

void SimulatedCluster::run_guard(size_t machine_index) {
  if (!verify_member(machine_index) || get_log(machine_index).summary.is_refused) return;
  RaftLog& log = get_log(machine_index);
  const Mask nodes = get_reachable_machines(machine_index);
  if (rules_.judge_catalog(log.summary, list_replicas(nodes, &log)) != CatalogVerdict::kCurrent) {
    log.summary.is_refused = true;
  } else if (log.is_admitted) {
    for (const size_t index : Indexes{nodes & make_mask(read_record_set(nodes).members)}) {
      if (!put_records(index, log, std::ssize(log.events))) return;
      machines_[index].disk.watermark = log.summary.position;
    }
    begin_change(machine_index);
  } else if (rules_.check_read_quorum(read_record_set(nodes), list_nodes(nodes))) {
    trace_step("admit the catalog with", nodes);
    check_listing(nodes);
    log.is_admitted = true;
    log.unlisted_machines = ~nodes;
  }
}

std::optional<Mask> SimulatedCluster::read_catalog(size_t machine_index) {
  if (!is_serving(machine_index)) return std::nullopt;
  const std::optional<int64_t> required_revision = collect_votes(machine_index, {});
  if (!required_revision && !verify_member(machine_index)) return std::nullopt;
  const ContentVersion version = get_version(machine_index);
  // After a voter check, the events may be known as confirmed from before.
  if (required_revision &&
      (version.revision < *required_revision || !collect_votes(machine_index, version))) {
    return std::nullopt;
  }
  Process& process = machines_[machine_index].process;
  const uint32_t epoch_number = get_log(machine_index).summary.position.epoch_number;
  if (!rules_.is_lease_valid(process.probe, epoch_number, time_)) {
    process.probed_machines = get_reachable_machines(machine_index);
    process.probed_epoch_count = epochs_.size();
    process.lease_set = &read_record_set(process.probed_machines, process.lease_set);
    record_quorum_faults(*process.lease_set, process.probed_machines);
    process.probe = {time_, rules_.count_lease_witnesses(*process.lease_set,
                                                         list_nodes(process.probed_machines))};
    for (const size_t index : Indexes{process.probed_machines}) {
      process.probe.highest_epoch_number =
          std::max(process.probe.highest_epoch_number, machines_[index].disk.fence.epoch_number);
    }
    if (!rules_.is_lease_valid(process.probe, epoch_number, time_)) return std::nullopt;
  }
  ++outcome_.read_count;
  check_read(machine_index, version.revision);
  return collect_changes(get_log(machine_index), version.revision);
}

void SimulatedCluster::begin_write(size_t machine_index) {
  constexpr size_t kMaxChangeCount = 6;
  if (change_holders_.size() == kMaxChangeCount || !is_serving(machine_index) ||
      !has_leader(machine_index)) {
    return;
  }
  RaftLog& log = get_log(machine_index);
  proto::CatalogEvent event =
      make_next_event(log.events.empty() ? proto::CatalogEvent::default_instance()
                                         : records_[log.events.back()].content.event(),
                      log.summary.position.epoch_number);
  event.add_writes()->set_key(std::to_string(change_holders_.size()));
  append_event(log, event);
  const size_t log_index = machines_[machine_index].disk.log_index.value();
  const Mask followers = draw_machines(get_running_peers(machine_index) & ~make_mask(machine_index),
                                       get_quorum_count(machine_index) - 1);
  for (const size_t index : Indexes{followers | make_mask(machine_index)})
    join_log(index, log_index);
  writes_.push_back({machine_index, log_index, change_holders_.size(), std::ssize(log.events)});
  change_holders_.push_back(0);
}

bool SimulatedCluster::advance_write(PendingWrite& write) {
  RaftLog& log = logs_[write.log_index];
  const Mask nodes = get_reachable_machines(write.machine_index);
  if (write.remaining_machines == 0) {
    if (machines_[write.machine_index].disk.log_index != write.log_index ||
        !is_serving(write.machine_index)) {
      return false;
    }
    const ContentVersion version = get_version(write.machine_index);
    write.set = &read_record_set(nodes);
    record_quorum_faults(*write.set, nodes);
    for (const Mask group :
         {make_mask(write.set->members), make_mask(write.set->successor), all_machines_}) {
      const size_t count = std::min(kRecordCopyCount, count_bits(write.remaining_machines & group));
      write.remaining_machines |=
          draw_machines(nodes & group & ~write.remaining_machines, kRecordCopyCount - count);
    }
    return version.revision >= write.revision &&
           rules_.judge_catalog(log.summary, list_replicas(nodes, nullptr)) ==
               CatalogVerdict::kCurrent &&
           collect_votes(write.machine_index, version);
  }
  const Mask targets = draw_machines(write.remaining_machines, 2 + draw_index(kVoterCount));
  for (const size_t index : Indexes{targets & nodes}) {
    if (!put_records(index, log, write.revision)) return false;
    write.holders |= make_mask(index);
  }
  write.remaining_machines &= ~targets;
  if (write.remaining_machines != 0) return true;
  if (rules_.has_commit_quorum(*write.set, list_nodes(write.holders))) {
    trace_step("acknowledge a change with records on", write.holders);
    change_holders_[write.change_index] = write.holders;
    log.acknowledged_changes |= make_mask(write.change_index);
    ++outcome_.acknowledgment_count;
    check_possible_listings();
  }
  return false;
}

void SimulatedCluster::recover_catalog(size_t machine_index, bool allows_incomplete) {
  using Kind = RecoveryStep::Kind;
  const Mask nodes = get_reachable_machines(machine_index);
  if (rules_.check_read_quorum(read_record_set(nodes), list_nodes(nodes))) {
    check_listing(nodes);
  } else if (allows_incomplete && has_coverage(count_bits(nodes), 0)) {
    has_excess_faults_ = true;
  } else {
    return;
  }
  const bool has_catalog = verify_member(machine_index);
  if (!has_catalog && !machines_[machine_index].process.is_disputed &&
      run_supervisor(machine_index))
    return;
  const RecordSummary records = list_replicas(nodes, nullptr);
  const RecoveryStep step = rules_.plan_recovery(
      get_epoch_number(epochs_[machines_[machine_index].disk.epoch_index].membership.epoch()),
      has_catalog ? &get_log(machine_index).summary : nullptr, records);
  if (step.kind == Kind::kRestore) restore_catalog(machine_index, records.watermark);
  if (step.kind == Kind::kNone || step.kind == Kind::kRestore) {
    if (allows_incomplete) reset_record_set(machine_index);
    return;
  }

  // The coordinator may crash after some of the claims.
  const Mask claimed = !is_healed_ && draw_index(8) == 0 ? draw_machines(nodes, 2) : nodes;
  bool is_granted = claimed == nodes;
  for (const size_t index : Indexes{claimed}) {
    EpochFence& fence = machines_[index].disk.fence;
    const std::optional<EpochFence> raised = rules_.apply_epoch_claim(fence, step.epoch_number);
    is_granted &= raised.has_value();
    fence = raised.value_or(fence);
  }
  if (step.kind == Kind::kStartEpoch && is_granted) start_epoch(machine_index, step.epoch_number);
}

void SimulatedCluster::start_epoch(size_t machine_index, uint32_t epoch_number) {
  Epoch& epoch = epochs_.emplace_back();
  epoch.claim_machines = get_reachable_machines(machine_index);
  epoch.voters = draw_machines(epoch.claim_machines, kVoterCount);
  epoch.membership.set_epoch(uint64_t{epoch_number} << 32 | draw_index(uint64_t{1} << 32));
  for (const size_t index : Indexes{epoch.voters})
    epoch.membership.add_members()->set_member_id(index);
  trace_step("start an epoch on", epoch.voters);
  for (const size_t index : Indexes{epoch.claim_machines}) adopt_epoch(index, epochs_.size() - 1);
}

void SimulatedCluster::restore_catalog(size_t machine_index, CatalogPosition watermark) {
  const Mask nodes = get_reachable_machines(machine_index);
  trace_step("restore the records of", nodes);
  Mask record_indexes = 0;
  for (const size_t index : Indexes{nodes}) record_indexes |= machines_[index].disk.records;
  RaftLog& log = get_log(machine_index);
  // It has served nothing yet, so only this listing counts.
  log.listed_changes = 0;
  std::vector<proto::EventRecord> records;
  records.reserve(count_bits(record_indexes));
  for (const size_t index : Indexes{record_indexes}) {
    records.push_back(records_[index].content);
    log.listed_changes |= records_[index].changes;
  }
  const uint32_t epoch_number = log.summary.position.epoch_number;
  for (const auto& event : merge_histories(std::move(records), watermark, epoch_number).events) {
    append_event(log, event);
    outcome_.merge_count +=
        event.epoch_number() == epoch_number && !event.merged_record_names().empty();
  }
  for (const size_t index : Indexes{get_running_peers(machine_index)}) {
    machines_[index].disk.revision = std::ssize(log.events);
  }
  time_ += rules_.lease_expiry_delay;
  log.summary.is_refused = false;
  log.is_admitted = true;
  log.unlisted_machines = ~nodes;
  log.restored_revision = std::ssize(log.events);
  ++outcome_.recovery_count;
}

}  // namespace fidelis::simulation
