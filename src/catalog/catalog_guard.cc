#include "catalog/catalog_guard.h"

#include <fmt/format.h>

#include <tuple>

#include "base/failpoint.h"
#include "base/log.h"
#include "base/random.h"
#include "catalog/attempt_evidence.h"
#include "catalog/catalog_keys.h"
#include "catalog/event_history.h"
#include "catalog/node_list.h"
#include "catalog/pending_events.h"
#include "catalog/withdrawal_migration.h"
#include "proto/maintenance.pb.h"

namespace fidelis {
namespace {

constexpr Duration kAdmissionInterval = 100ms;
constexpr Duration kAuditInterval = 1s;
/// An audit also runs this often without a change, which finds deleted records.
constexpr Duration kFullAuditInterval = 10min;
/// Replaces it while absent or drained nodes hold chunks, because a repair is no event.
constexpr Duration kRepairAuditInterval = 30s;
constexpr Duration kWatermarkInterval = 30s;

std::string describe_difference(const CatalogSummary& catalog, const RecordSummary& records) {
  const auto missing_count =
      std::ranges::count_if(records.event_record_names,
                            [&](const auto& name) { return !catalog.record_names.contains(name); });
  const CatalogPosition& position = catalog.position;
  return fmt::format(
      "the catalog is behind the records on the nodes: missing_record_count={} epoch_number={} "
      "revision={}, and the nodes have epoch_number={} revision={}",
      missing_count, position.epoch_number, position.revision, records.highest_fence.epoch_number,
      records.watermark.revision);
}

/// Returns the nodes of `machines` that no stripe refers to.
std::set<uint32_t> list_unused_nodes(const CatalogSnapshot& snapshot, const MachineList& machines) {
  std::set<uint32_t> unused_ids;
  for (const auto& [machine, node_ids] : machines)
    unused_ids.insert(node_ids.begin(), node_ids.end());
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    for (const auto& stored : batch->stripes) {
      if (unused_ids.empty()) return {};
      if (!stored) continue;
      const proto::Stripe stripe = stored->parse_stripe();
      for (const proto::Slot& slot : stripe.slots()) {
        unused_ids.erase(slot.primary().node_id());
        unused_ids.erase(slot.secondary().node_id());
      }
    }
  }
  return unused_ids;
}

/// Returns the nodes of `previous` that `machines` lacks, and whose chunks are not rebuilt yet.
MachineList list_other_chunk_holders(const CatalogSnapshot& snapshot,
                                     const proto::MachineListRecord& previous,
                                     const MachineList& machines) {
  const MachineList previous_holders = list_data_holders(previous);
  MachineList holders;
  for (const auto& [node_id, node] : snapshot.get_nodes()) {
    const std::string& machine = node.record.machine();
    if (!has_node(machines, machine, node_id) &&
        (previous.write_count() == 0 || has_node(previous_holders, machine, node_id))) {
      holders[machine].insert(node_id);
    }
  }
  for (const uint32_t node_id : list_unused_nodes(snapshot, holders)) {
    holders[snapshot.find_node(node_id)->machine()].erase(node_id);
  }
  std::erase_if(holders, [](const auto& entry) { return entry.second.empty(); });
  return holders;
}

/// Whether a node has answered that would have received the event after the last of `snapshot`.
bool has_holder_of_next_event(const RecordReplicas& replicas, const MachineList& machines,
                              const CatalogSnapshot& snapshot) {
  const auto holder_ids = list_preferred_holders(machines, snapshot.get_last_sequence() + 1);
  return std::ranges::any_of(replicas.get_nodes(), [&](const proto::HeartbeatRequest& node) {
    const proto::NodeRecord* record = snapshot.find_node(node.node_id());
    return holder_ids.contains(node.node_id()) && record != nullptr &&
           record->disk_id() == node.disk_id();
  });
}

}  // namespace

Status check_replica_coverage(const CoordinatorContext& context, const RecordReplicas& replicas,
                              const CatalogSnapshot* snapshot) {
  // The catalog may be old or empty, and it lists nodes that were lost long ago.
  RecordSet set = parse_record_set(replicas.read_machine_record());
  MachineList& expected = set.members;
  const bool has_list = !expected.empty();
  if (has_list && !expected.begin()->second.empty()) {
    return check_read_quorum(set, replicas.list_machines());
  }
  if (!has_list) FIDELIS_TRY(context.registry.check_first_contact());
  std::map<uint32_t, proto::NodeRecord> nodes =
      recover_node_list(context.session.get_rpc_client(), replicas.get_nodes());
  for (const NodeStatus& node : context.registry.list_nodes()) {
    nodes.emplace(node.record.node_id(), node.record);
  }
  for (const auto& [node_id, node] : nodes) {
    if (!has_list || expected.contains(node.machine())) expected[node.machine()].insert(node_id);
  }
  if (has_list && snapshot != nullptr && snapshot->get_last_sequence() != 0 &&
      has_holder_of_next_event(replicas, expected, *snapshot)) {
    // A node that was dead when an earlier release wrote the list has had its chunks repaired.
    const std::set<uint32_t> unused_ids = list_unused_nodes(*snapshot, expected);
    for (auto& [machine, node_ids] : expected) {
      std::erase_if(node_ids, [&](uint32_t node_id) {
        return snapshot->find_node(node_id) != nullptr && unused_ids.contains(node_id);
      });
    }
  }
  return check_read_quorum(set, replicas.list_machines());
}

bool has_served(const CatalogSnapshot& snapshot) {
  return !snapshot.get_nodes().empty() || snapshot.get_last_sequence() != 0;
}

Status check_empty_disks(const EtcdSupervisor& supervisor, const RecordReplicas& replicas,
                         const CatalogSnapshot& snapshot) {
  if (replicas.has_records() || has_served(snapshot)) return {};
  const Status token = supervisor.check_first_start_token();
  if (token) return {};
  return make_error(
      ErrorCode::kUnavailable,
      "the running nodes have empty disks, and this is no first start ({}); start the "
      "hosts that have the cluster's data, or to begin with an empty catalog, run "
      "`fidelis admin recover-catalog --allow-incomplete`",
      token.get_error().message);
}

bool needs_set_reset(const RecordReplicas& replicas) {
  std::vector<proto::HeartbeatRequest> nodes = replicas.get_nodes();
  std::erase_if(nodes, [](const auto& node) { return !node.is_writable(); });
  const MachineList machines = group_by_machine(nodes);
  return machines.size() > kToleratedLossCount &&
         !has_write_quorum(parse_record_set(replicas.read_machine_record()), machines);
}

Status reset_record_set(const CatalogSnapshot& snapshot, const RecordReplicas& replicas) {
  const proto::MachineListRecord previous = replicas.read_machine_record();
  log_warning("replacing the record set without a quorum: machines=[{}]",
              fmt::join(previous.machines(), ", "));
  const CatalogPosition position = replicas.read_change_position(get_position(snapshot), previous);
  return replicas.write_machine_list(make_set_record(
      previous, position, {.members = replicas.list_machines()}, list_data_holders(previous)));
}

Status publish_recorded_events(Catalog& catalog, EtcdClient& etcd, uint64_t load_id,
                               const CatalogSnapshot& snapshot, RecordReplicas& replicas) {
  uint64_t last_sequence = 0;
  for (const proto::CatalogEvent& event : list_pending_events(snapshot)) {
    if (replicas.get_listing().event_record_names.contains(make_record_name(event))) {
      last_sequence = event.sequence();
    }
  }
  if (last_sequence == 0) return {};
  // Neither full disks nor a full catalog may prevent the admission.
  replicas.set_top_up_timeout(Duration::zero());
  std::ignore = EventLog::replicate_events(snapshot, replicas);
  const Status status = publish_events(
      snapshot, last_sequence,
      [&](const Transaction& transaction) { return etcd.commit_transaction(transaction); });
  if (!status && !status.has_code(ErrorCode::kResourceExhausted)) return status.get_error();
  FIDELIS_TRY(catalog.synchronize_load(load_id));
  return {};
}

CatalogGuard::CatalogGuard(const CoordinatorContext& context, EtcdClient& etcd,
                           EtcdSupervisor& supervisor, VoterCheck& voter_check, EpochLease& lease,
                           std::function<bool()> is_leader)
    : context_(context),
      etcd_(etcd),
      supervisor_(supervisor),
      voter_check_(voter_check),
      lease_(lease),
      is_leader_(std::move(is_leader)),
      task_(kAdmissionInterval, [this] { run_checks(); }) {}

void CatalogGuard::run_checks() {
  Catalog& catalog = context_.catalog;
  const Result<uint64_t> load_id = catalog.get_load_id();
  if (!load_id && !catalog.is_member_corrupt()) return;
  const SnapshotPointer snapshot = catalog.get_snapshot();
  const bool is_newly_fenced = lease_.is_fenced(get_epoch_number(snapshot->get_epoch())) &&
                               snapshot->find_value(kRecoveryKey) == nullptr;
  const bool is_admitted = load_id && !is_newly_fenced &&
                           catalog.find_admission(*load_id) == supervisor_.get_cold_start_id();
  if (!is_admitted) catalog.revoke_admission();
  const TimePoint start = Clock::now();
  if (start < next_check_time_ || (is_admitted && (start < next_audit_time_ || !is_leader_())))
    return;
  const Status status = is_admitted ? audit_records(*load_id, false) : admit_load();
  // A check calls every node, so on a large cluster it pauses for as long as it took.
  const TimePoint end = Clock::now();
  next_check_time_ = end + std::min(end - start, kAuditInterval);
  next_audit_time_ = end + kAuditInterval;
  if (!status && !is_admitted) catalog.set_admission_failure(status.get_error().message);
  if (!status && status.get_error().message != logged_message_) {
    logged_message_ = status.get_error().message;
    log_info("catalog records are not verified yet: {}", logged_message_);
  }
}

Status CatalogGuard::admit_load() {
  const uint64_t cold_start_id = supervisor_.get_cold_start_id();
  const VerifiedLoad load = FIDELIS_TRY(voter_check_.verify_load());
  if (!load.admitted_cold_start_ids.contains(cold_start_id) ||
      lease_.is_fenced(get_epoch_number(load.snapshot->get_epoch()))) {
    RecordReplicas replicas = context_.event_log.list_replicas();
    const SnapshotPointer snapshot = FIDELIS_TRY(compare_with_records(load.load_id, replicas));
    // With kRecoveryKey the catalog refuses requests anyway, and its message is the better one.
    if (snapshot->find_value(kRecoveryKey) == nullptr) {
      FIDELIS_TRY(check_replica_coverage(context_, replicas, snapshot.get()));
      FIDELIS_TRY(check_empty_disks(supervisor_, replicas, *snapshot));
      FIDELIS_TRY(
          publish_recorded_events(context_.catalog, etcd_, load.load_id, *snapshot, replicas));
    }
  }
  context_.catalog.admit_load(load.load_id, cold_start_id);
  log_info("admitted the catalog: revision={}", context_.catalog.get_snapshot()->get_revision());
  return {};
}

Status CatalogGuard::settle_records(const std::set<uint32_t>& down_node_ids) {
  // A catalog that is not admitted must not shorten the machine list that it is waiting for.
  const uint64_t load_id = FIDELIS_TRY(context_.catalog.get_admitted_load_id());
  if (context_.catalog.find_admission(load_id) != supervisor_.get_cold_start_id()) {
    return make_error(ErrorCode::kUnavailable, "the catalog has restarted");
  }
  return audit_records(load_id, true, down_node_ids);
}

Status CatalogGuard::audit_records(uint64_t load_id, bool is_forced,
                                   const std::set<uint32_t>& down_node_ids) {
  const MutexLock lock(audit_mutex_);
  std::vector<proto::HeartbeatRequest> live_nodes = context_.registry.list_live_nodes();
  std::erase_if(live_nodes,
                [&](const auto& node) { return down_node_ids.contains(node.node_id()); });
  const CatalogPosition position = get_position(*context_.catalog.get_snapshot());
  uint64_t fingerprint = mix_bits(load_id) ^ position.sequence;
  for (const auto& node : live_nodes) {
    fingerprint = mix_bits(fingerprint ^ node.incarnation_id()) + node.is_writable() +
                  std::hash<std::string>()(node.rack());
  }
  if (!is_forced && fingerprint == audited_fingerprint_ &&
      Clock::now() <
          audit_time_ + (has_other_chunk_holders_ ? kRepairAuditInterval : kFullAuditInterval)) {
    update_watermark(position);
    return {};
  }
  RecordReplicas replicas(context_.session.get_rpc_client(), live_nodes);
  const SnapshotPointer snapshot = FIDELIS_TRY(compare_with_records(load_id, replicas));
  if (const KeyValue* reason = snapshot->find_value(kRecoveryKey)) {
    return Error{ErrorCode::kFailedPrecondition, reason->value};
  }
  FIDELIS_TRY(EventLog::replicate_events(*snapshot, replicas));
  // A full catalog refuses the publication, and still needs its machine list.
  const Status publication = context_.event_log.publish_events(*snapshot);
  // An ingest does it too, but the nodes with the manifest may be gone by then.
  FIDELIS_TRY(migrate_withdrawn_names(context_, *snapshot));

  FIDELIS_TRY(update_machine_list(load_id, *snapshot, replicas));
  audit_time_ = Clock::now();
  if (replicas.get_nodes().size() != live_nodes.size()) {
    audited_fingerprint_ = 0;
    return make_error(ErrorCode::kUnavailable,
                      "node_count={} of live_node_count={} have listed their records",
                      replicas.get_nodes().size(), live_nodes.size());
  }
  if (!publication) return publication.get_error();
  FIDELIS_TRY(migrate_name_sizes(context_, *snapshot, migrated_attempt_ids_));
  FIDELIS_TRY(context_.event_log.add_missing_events());
  audited_fingerprint_ = fingerprint;
  // A drained machine may be switched off next, with the chunks that an older catalog refers to.
  if (!is_forced || position.sequence == 0) return {};
  return context_.event_log.write_watermark(position.revision);
}

Status CatalogGuard::update_machine_list(uint64_t load_id, const CatalogSnapshot& snapshot,
                                         const RecordReplicas& replicas) {
  // The versions of a later leader's lists then exceed this one's.
  if (snapshot.parse_value<proto::MaintenanceLeader>(kMaintenanceLeaderKey).address() !=
      context_.config.advertise_address) {
    return make_error(ErrorCode::kUnavailable, "no longer the maintenance leader");
  }
  const CatalogPosition position = get_position(snapshot);
  std::set<std::pair<uint32_t, uint64_t>> disks;
  for (const auto& node : replicas.get_nodes()) disks.emplace(node.node_id(), node.disk_id());
  // A node that has returned may hold the only copy of the latest version.
  const proto::MachineListRecord previous =
      replicas.read_machine_record(disks == listed_disks_ ? kMachineListSampleSize : SIZE_MAX);
  const MachineList machines = replicas.list_undrained_machines();
  MachineList data_holders = list_other_chunk_holders(snapshot, previous, machines);
  has_other_chunk_holders_ = !data_holders.empty();
  for (const auto& [machine, node_ids] : machines) {
    data_holders[machine].insert(node_ids.begin(), node_ids.end());
  }
  RecordSet set = parse_record_set(previous);
  if (set.members.empty()) {
    FIDELIS_TRY(replicas.check_absence_of_list());
    set.members = machines;
  }
  const MachineList target = replicas.select_members(set, snapshot);
  set = begin_set_change(std::move(set), target);
  // Without a change the list keeps its revision, so that a late copy supersedes no change.
  proto::MachineListRecord record =
      make_set_record(previous, {.epoch_number = position.epoch_number}, set, data_holders);
  // Writing it also raises the fence of a node that has returned with an old disk.
  if (disks != listed_disks_ || !set.successor.empty() ||
      previous.rack_count() != replicas.count_racks() ||
      list_data_holders(record) != list_data_holders(previous) ||
      replicas.get_listing().lowest_fence.epoch_number < position.epoch_number ||
      Clock::now() >= audit_time_ + kFullAuditInterval) {
    // A catalog that is cut off must not shorten the list that its lease depends on.
    if (!lease_.has_lease(position.epoch_number)) {
      FIDELIS_TRY(replicas.check_coverage(list_record_holders(previous)));
    }
    listed_disks_.clear();
    if (!set.successor.empty()) {
      const CatalogPosition change_position =
          FIDELIS_TRY(reserve_change_position(load_id, snapshot, replicas, previous, set));
      record = make_set_record(previous, change_position, set, data_holders);
      record.set_rack_count(replicas.count_racks());
      FIDELIS_TRY(prepare_successor(load_id, snapshot, replicas, record));
      set = finish_set_change(set);
      record = make_set_record(record, change_position, set, data_holders);
      log_info("changing the record set: machines=[{}]", fmt::join(record.machines(), ", "));
    } else if (set.is_exclusive) {
      // For a member with an old or empty disk. Full disks must not block the list.
      std::ignore = replicate_aborts(context_.session.get_rpc_client(), replicas.get_nodes(), set);
    }
    record.set_rack_count(replicas.count_racks());
    FIDELIS_TRY(replicas.write_machine_list(record));
    listed_disks_ = std::move(disks);
    lease_.adopt_record_set(parse_record_set(record));
  }
  if (set.members == target) return {};
  return make_error(ErrorCode::kUnavailable, "the record set needs another change");
}

Result<SnapshotPointer> CatalogGuard::confirm_leader_term(uint64_t load_id,
                                                          const CatalogSnapshot& snapshot,
                                                          const RecordReplicas& replicas) {
  SnapshotPointer later = FIDELIS_TRY(compare_with_records(load_id, replicas));
  if (later->find_value(kRecoveryKey) != nullptr ||
      later->get_mod_revision(kMaintenanceLeaderKey) !=
          snapshot.get_mod_revision(kMaintenanceLeaderKey)) {
    return make_error(ErrorCode::kUnavailable,
                      "the leader's term has ended during a change of the record set");
  }
  return later;
}

Result<CatalogPosition> CatalogGuard::reserve_change_position(
    uint64_t load_id, const CatalogSnapshot& snapshot, const RecordReplicas& replicas,
    const proto::MachineListRecord& previous, const RecordSet& set) {
  const CatalogPosition position = replicas.read_change_position(get_position(snapshot), previous);
  FIDELIS_TRY(replicas.reserve_version(position, set));
  FIDELIS_TRY(confirm_leader_term(load_id, snapshot, replicas));
  // An old copy of etcd can restore this leader's term after another leader's change.
  if (FIDELIS_TRY(replicas.read_record_set()).version > get_list_version(previous)) {
    return make_error(ErrorCode::kUnavailable, "another leader has replaced the machine list");
  }
  return position;
}

Status CatalogGuard::prepare_successor(uint64_t load_id, const CatalogSnapshot& snapshot,
                                       const RecordReplicas& replicas,
                                       const proto::MachineListRecord& record) {
  FIDELIS_TRY(replicas.record_successor(record));
  hit_failpoint("record_set_after_successor");
  // The writer of any event after this snapshot finds the successor.
  RecordReplicas later_replicas(context_.session.get_rpc_client(), replicas.get_nodes());
  const SnapshotPointer later = FIDELIS_TRY(confirm_leader_term(load_id, snapshot, later_replicas));
  FIDELIS_TRY(EventLog::replicate_events(*later, later_replicas));
  FIDELIS_TRY(replicate_aborts(context_.session.get_rpc_client(), later_replicas.get_nodes(),
                               parse_record_set(record)));
  return context_.event_log.copy_watermark(later_replicas, get_position(*later).epoch_number);
}

/// A catalog that keeps changing gets a watermark only now and then, since each costs 7 fsyncs.
void CatalogGuard::update_watermark(CatalogPosition position) {
  const bool is_changing = std::exchange(observed_position_, position) != position;
  if (position.sequence == 0 || position == watermark_ ||
      (is_changing && Clock::now() < watermark_time_ + kWatermarkInterval)) {
    return;
  }
  if (!context_.event_log.write_watermark(position.revision)) return;
  watermark_ = position;
  watermark_time_ = Clock::now();
}

Result<SnapshotPointer> CatalogGuard::compare_with_records(uint64_t load_id,
                                                           const RecordReplicas& replicas) {
  const RecordSummary records = replicas.read_summary();
  // One damaged member must not stop the others.
  SnapshotPointer snapshot = FIDELIS_TRY(voter_check_.verify_load()).snapshot;
  const CatalogSummary catalog = summarize_catalog(*snapshot);
  const CatalogVerdict verdict = judge_catalog(catalog, records);
  if (verdict == CatalogVerdict::kCurrent || catalog.is_refused) return snapshot;
  if (verdict == CatalogVerdict::kFenced) {
    // Where the later epoch runs, clients are to move on to it instead of failing here.
    supervisor_.probe_for_leader();
    if (supervisor_.get_voter_set().epoch != snapshot->get_epoch()) {
      return make_error(ErrorCode::kUnavailable, "a later epoch has replaced epoch_number={}",
                        catalog.position.epoch_number);
    }
  }
  const std::string reason = describe_difference(catalog, records);
  log_error("{}", reason);
  Transaction transaction;
  transaction.require_revision(kRecoveryKey, 0)
      .require_revision(kHeadKey, snapshot->get_mod_revision(kHeadKey))
      .put_value(kRecoveryKey, reason);
  FIDELIS_TRY(etcd_.commit_transaction(transaction));
  // etcd may be lost before the recovery, which otherwise repeats this.
  std::ignore = replicas.replicate_history(catalog.position.epoch_number, list_events(*snapshot));
  return context_.catalog.synchronize_load(load_id);
}

}  // namespace fidelis
