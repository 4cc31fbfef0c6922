#include "maintenance/status_report.h"

#include <algorithm>

#include "catalog/part_set.h"
#include "catalog/restripe_state.h"
#include "catalog/withdrawal.h"
#include "maintenance/rack_status.h"
#include "proto/backup.pb.h"
#include "rpc/expired_servers.h"

namespace fidelis {
namespace {

proto::TransferTotals& select_totals(const Transfer& transfer, const proto::Slot& slot,
                                     proto::RepairStatus& status) {
  if (transfer.position.is_sparse()) return *status.mutable_sparse();
  if (transfer.reason == TransferReason::kTransposition) return *status.mutable_transposed();
  if (transfer.reason != TransferReason::kRepair) return *status.mutable_moved();
  return slot.kind() == proto::SLOT_KIND_PARITY ? *status.mutable_repaired_parity()
                                                : *status.mutable_repaired_data();
}

/// Returns the attempts, in hexadecimal, whose chunks `node` holds and which `snapshot` lacks.
std::set<std::string> find_unlisted_attempts(const CatalogSnapshot& snapshot,
                                             const NodeInventory& node) {
  std::set<std::string> attempt_ids;
  for (size_t index = 0; index < node.chunks.size();) {
    const uint64_t attempt_id = node.chunks[index].key.attempt_id;
    if (snapshot.find_batch(attempt_id) == nullptr) {
      attempt_ids.insert(fmt::format("{:016x}", attempt_id));
    }
    index += node.count_attempt_chunks(attempt_id);
  }
  return attempt_ids;
}

proto::NodeStatus describe_node(const CatalogSnapshot& snapshot, const NodeStatus& node,
                                const StripeTable& table) {
  const uint32_t node_id = node.record.node_id();
  const NodeInventory& inventory = *table.get_inventories().find_node(node_id);
  proto::NodeStatus status;
  status.set_node_id(node_id);
  status.set_address(node.record.address());
  status.set_is_live(inventory.is_reachable());
  status.set_is_writable(node.heartbeat.is_writable());
  status.set_chunk_count(table.get_load().get_node(node_id).chunk_count);
  status.set_stored_bytes(table.get_load().get_node(node_id).stored_bytes);
  status.set_used_bytes(node.heartbeat.used_bytes());
  status.set_available_bytes(node.heartbeat.available_bytes());
  status.set_scan_bytes_sent(node.heartbeat.scan_bytes_sent());
  status.set_scan_request_count(node.heartbeat.scan_request_count());
  status.set_scan_request_seconds(node.heartbeat.scan_request_seconds());
  status.set_corrupt_chunk_count(node.heartbeat.corrupt_chunk_count());
  if (inventory.is_reachable() && inventory.refuses_deletions) {
    status.set_undeletable_chunk_count(inventory.chunks.size());
  }
  if (inventory.is_reachable() && inventory.is_drained) {
    const std::set<std::string> attempt_ids = find_unlisted_attempts(snapshot, inventory);
    status.mutable_unlisted_attempt_ids()->Assign(attempt_ids.begin(), attempt_ids.end());
    for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
      if (batch->is_ingesting() && table.get_inventories().has_foreign_copy(node_id, attempt_id)) {
        status.add_foreign_copy_batch_names(batch->record.batch_name());
      }
    }
  }
  return status;
}

void describe_machines(const CatalogSnapshot& snapshot, const proto::MaintenanceSettings& settings,
                       std::span<const NodeStatus> nodes, const StripeTable& table,
                       proto::ClusterStatus& status) {
  std::map<std::string, proto::MachineStatus> machines;
  for (const NodeStatus& node : nodes) {
    *machines[node.record.machine()].add_nodes() = describe_node(snapshot, node, table);
  }
  for (auto& [name, machine] : machines) {
    machine.set_name(name);
    machine.set_is_live(std::ranges::all_of(machine.nodes(), &proto::NodeStatus::is_live));
    machine.set_has_expired_certificate(has_expired_certificate(name));
    machine.set_is_drained(is_machine_drained(settings, name));
    *status.add_machines() = std::move(machine);
  }
  status.set_machine_count(machines.size());
  status.set_live_machine_count(
      std::ranges::count_if(status.machines(), &proto::MachineStatus::is_live));
}

void describe_chunks(const StripeTable& table, proto::ClusterStatus& status) {
  const Totals& totals = table.get_totals();
  status.set_chunk_count(totals[Total::kChunkCount]);
  status.set_lagging_chunk_count(totals[Total::kLaggingChunkCount]);
  status.set_lagging_bytes(totals[Total::kLaggingBytes]);
  status.set_missing_chunk_count(totals[Total::kMissingChunkCount]);
  status.set_missing_bytes(totals[Total::kMissingBytes]);
  status.set_corrupt_chunk_count(totals[Total::kCorruptChunkCount]);
  status.set_misplaced_chunk_count(totals[Total::kDrainingChunkCount]);
  const std::map<int, uint64_t>& margin_counts = table.get_margin_counts();
  status.set_margin(margin_counts.empty() ? int{kParitySlotCount} : margin_counts.begin()->first);
  const std::map<int, uint64_t>& rack_counts = table.get_rack_margin_counts();
  status.set_stripe_rack_margin(rack_counts.empty() ? status.margin() : rack_counts.begin()->first);
  status.set_rack_violation_count(totals[Total::kRackViolationCount]);
  for (const auto& [margin, stripe_count] : margin_counts) {
    status.set_stripe_count(status.stripe_count() + stripe_count);
    if (margin < 0) status.set_unreadable_stripe_count(stripe_count);
  }
}

/// A running ingest keeps the width that it chose before a change of the labels or drains, so its
/// further stripes may have over 3 primaries in a rack.
void describe_wide_ingests(const CatalogSnapshot& snapshot, std::span<const PlacementNode> nodes,
                           proto::ClusterStatus& status) {
  const auto capacity = StripeCapacity::measure_capacity(nodes);
  if (!capacity.requires_rack_spread() ||
      choose_data_slot_count(capacity.machine_count) + kParitySlotCount <=
          capacity.spread_slot_count) {
    return;
  }
  int64_t node_revision = snapshot.get_mod_revision(kDrainsKey);
  for (const auto& [node_id, node] : snapshot.get_nodes())
    node_revision = std::max(node_revision, node.mod_revision);
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    if (!batch->is_ingesting() || batch->mod_revision > node_revision) continue;
    const auto parts = PartSet::load_parts(snapshot, attempt_id);
    if (parts && parts->allocation.writers().empty()) continue;
    status.set_stripe_rack_margin(std::min(status.stripe_rack_margin(), 0));
    status.set_rack_violation_count(status.rack_violation_count() + 1);
  }
}

proto::StorageStatus describe_storage(const CatalogSnapshot& snapshot, const Totals& totals) {
  proto::StorageStatus storage;
  storage.set_sample_major_bytes(totals[Total::kSampleMajorBytes]);
  storage.set_position_major_bytes(totals[Total::kPositionMajorBytes]);
  storage.set_site_bytes(totals[Total::kSitePrimaryBytes] + totals[Total::kSiteReplicaBytes]);
  storage.set_parity_bytes(totals[Total::kParityBytes]);
  storage.set_sparse_bytes(totals[Total::kSparseBytes]);
  storage.set_total_bytes(storage.sample_major_bytes() + storage.position_major_bytes() +
                          storage.site_bytes() + storage.parity_bytes() + storage.sparse_bytes());
  storage.set_one_layout_bytes(totals[Total::kSampleMajorBytes] + totals[Total::kSitePrimaryBytes]);
  for (const Batch* batch : snapshot.list_committed_batches()) {
    storage.set_input_bytes(storage.input_bytes() + batch->manifest->input_size_bytes());
  }
  const auto compute_ratio = [&](uint64_t divisor) {
    return divisor == 0 ? 0
                        : static_cast<double>(storage.total_bytes()) / static_cast<double>(divisor);
  };
  storage.set_ratio_to_input(compute_ratio(storage.input_bytes()));
  storage.set_ratio_to_one_layout(compute_ratio(storage.one_layout_bytes()));
  return storage;
}

proto::BackupStatus describe_backup(const CatalogSnapshot& snapshot) {
  const auto record = snapshot.parse_value<proto::BackupRecord>(kBackupKey);
  proto::BackupStatus status;
  status.set_unix_seconds(record.unix_seconds());
  status.set_later_batch_count(std::ranges::count_if(
      snapshot.list_committed_batches(),
      [&](const Batch* batch) { return batch->record.commit_sequence() > record.sequence(); }));
  status.set_has_later_withdrawal(record.unix_seconds() != 0 &&
                                  record.withdrawal_digest() !=
                                      compute_withdrawal_digest(snapshot));
  return status;
}

proto::PartProgress describe_parts(const PartSet& parts) {
  proto::PartProgress progress;
  progress.set_batch_name(parts.plan.reservation().batch_name());
  progress.set_part_count(parts.plan.part_count());
  for (const uint32_t number : parts.list_missing_parts()) progress.add_missing_parts(number);
  for (const proto::PartWriter& writer : parts.allocation.writers()) {
    progress.add_running_parts(writer.part_index() + 1);
  }
  std::ranges::sort(*progress.mutable_running_parts());
  return progress;
}

}  // namespace

void add_job_report(const StripeJob& job, const JobReport& report, proto::RepairStatus& status) {
  for (const auto& [transfer, response] : report.published_transfers) {
    proto::TransferTotals& totals =
        select_totals(transfer, get_slot(job.stripe, transfer.position), status);
    const auto source_count = static_cast<uint32_t>(response.source_node_ids_size());
    totals.set_chunk_count(totals.chunk_count() + 1);
    totals.set_bytes_written(totals.bytes_written() + response.content().size_bytes());
    totals.set_bytes_read(totals.bytes_read() + response.bytes_read());
    totals.set_source_count(totals.source_count() + source_count);
    totals.set_max_source_count(std::max(totals.max_source_count(), source_count));
  }
  status.set_deleted_chunk_count(status.deleted_chunk_count() + report.deleted_chunk_count);
}

void describe_cluster(const CatalogSnapshot& snapshot, std::span<const NodeStatus> nodes,
                      const RepairScheduler& scheduler, proto::ClusterStatus& status) {
  const proto::MaintenanceSettings settings = parse_maintenance_settings(snapshot);
  status.set_revision(snapshot.get_revision());
  status.set_is_paused(settings.is_paused());
  status.set_blocked_stripe_count(scheduler.count_blocked_stripes());
  status.set_is_rebalancing(scheduler.is_rebalancing());
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    status.set_batch_count(status.batch_count() + (batch->is_committed() ? 1 : 0));
    status.set_open_ingest_count(status.open_ingest_count() + (batch->is_ingesting() ? 1 : 0));
    if (!batch->is_ingesting()) continue;
    if (const auto parts = PartSet::load_parts(snapshot, attempt_id)) {
      *status.add_uncommitted_batches() = describe_parts(*parts);
    }
  }
  describe_machines(snapshot, settings, nodes, scheduler.get_table(), status);
  describe_racks(scheduler.get_table().get_nodes(), status);
  describe_chunks(scheduler.get_table(), status);
  describe_wide_ingests(snapshot, scheduler.get_table().get_nodes(), status);
  *status.mutable_storage() = describe_storage(snapshot, scheduler.get_table().get_totals());
  *status.mutable_backup() = describe_backup(snapshot);

  const TransferLimiter& limiter = scheduler.get_limiter();
  proto::RepairStatus& repair = *status.mutable_repair();
  repair.set_active_transfer_count(limiter.get_transfer_count());
  repair.set_peak_transfer_count(limiter.get_peaks().transfer_count);
  repair.set_peak_source_machine_count(limiter.get_peaks().source_count);
  repair.set_peak_target_machine_count(limiter.get_peaks().target_count);
}

void describe_progress(const RepairProgress& progress, proto::ClusterStatus& status) {
  proto::RepairStatus& repair = *status.mutable_repair();
  repair.set_restored_bytes(progress.get_restored_bytes());
  repair.set_remaining_bytes(status.missing_bytes() + status.lagging_bytes());
  if (repair.active_transfer_count() == 0 || progress.get_bytes_per_second() == 0) return;
  repair.set_bytes_per_second(progress.get_bytes_per_second());
  repair.set_remaining_seconds(repair.remaining_bytes() / repair.bytes_per_second());
}

int64_t find_withdrawal_revision(const CatalogSnapshot& snapshot) {
  int64_t revision = 0;
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    if (batch->record.state() == proto::BATCH_STATE_WITHDRAWN ||
        !batch->record.withdrawn_sample_indexes().empty()) {
      revision = std::max(revision, batch->mod_revision);
    }
  }
  return revision;
}

int64_t find_erasure_revision(const CatalogSnapshot& snapshot, const StripeTable& table) {
  const int64_t revision = find_withdrawal_revision(snapshot);
  return revision == 0 ? 0 : std::max(revision, table.get_last_rewrite_revision());
}

std::set<std::string> list_erasure_blocking_machines(const CatalogSnapshot& snapshot,
                                                     const StripeTable& table,
                                                     const AttemptCollector& collector) {
  std::set<std::string> machines;
  if (find_withdrawal_revision(snapshot) == 0) return machines;
  const std::set<uint32_t> holder_node_ids = table.list_replaced_copy_holders();
  for (const auto& [node_id, node] : snapshot.get_nodes()) {
    const NodeInventory* inventory = table.get_inventories().find_node(node_id);
    if (inventory != nullptr && inventory->is_reachable() && inventory->refuses_deletions &&
        (holder_node_ids.contains(node_id) || collector.has_remaining_chunks(node_id))) {
      machines.insert(node.record.machine());
    }
  }
  return machines;
}

proto::ErasureStatus describe_erasure(const CatalogSnapshot& snapshot, const StripeTable& table,
                                      const AttemptCollector& collector,
                                      std::span<const proto::NodeRecord> displaced_nodes) {
  proto::ErasureStatus status;
  std::set<std::string> attempt_ids;
  for (const auto& [node_id, node] : table.get_inventories().get_nodes()) {
    if (!node.is_retired()) attempt_ids.merge(find_unlisted_attempts(snapshot, node));
  }
  status.mutable_unlisted_attempt_ids()->Assign(attempt_ids.begin(), attempt_ids.end());
  const int64_t revision = find_erasure_revision(snapshot, table);
  if (revision == 0) {
    status.set_has_erased_cells(true);
    status.set_is_complete(true);
    return status;
  }
  std::set<std::string> undecided_keys;
  uint64_t restripe_stripe_count = 0;
  for (const Batch* batch : snapshot.list_committed_batches()) {
    if (has_unerased_restripe(batch->record)) {
      const proto::StripeRange& range = batch->record.restripe().stripes();
      restripe_stripe_count += range.end_stripe_index() - range.first_stripe_index();
    }
    status.set_withdrawn_sample_count(status.withdrawn_sample_count() +
                                      batch->record.withdrawn_sample_indexes_size());
    const std::vector<std::string> keys = list_undecided_info_keys(*batch->manifest, batch->record);
    if (!keys.empty()) status.add_undecided_batch_names(batch->record.batch_name());
    undecided_keys.insert(keys.begin(), keys.end());
  }
  status.mutable_undecided_info_keys()->Assign(undecided_keys.begin(), undecided_keys.end());
  status.set_pending_stripe_count(table.get_totals()[Total::kUnerasedStripeCount] +
                                  restripe_stripe_count);
  status.set_required_machine_count(table.find_blocked_erasure_slot_count());
  status.set_pending_deletion_count(table.get_totals()[Total::kReplacedCopyCount] +
                                    collector.count_remaining_chunks());
  status.set_unconfirmed_node_count(
      std::ranges::count_if(table.get_inventories().get_nodes(), [&](const auto& entry) {
        return entry.second.revision < revision && !entry.second.is_retired();
      }));
  std::set<std::string> machines;
  for (const proto::NodeRecord& node : displaced_nodes) {
    status.set_unconfirmed_node_count(status.unconfirmed_node_count() + 1);
    machines.insert(node.machine());
  }
  if (status.pending_stripe_count() == 0) {
    const std::set<uint32_t> holder_node_ids = table.list_replaced_copy_holders();
    for (const auto& [node_id, node] : snapshot.get_nodes()) {
      const NodeInventory* inventory = table.get_inventories().find_node(node_id);
      if (inventory == nullptr || inventory->is_retired()) continue;
      if (inventory->revision < revision || holder_node_ids.contains(node_id) ||
          collector.has_remaining_chunks(node_id)) {
        machines.insert(node.record.machine());
      }
    }
    status.mutable_pending_machines()->Assign(machines.begin(), machines.end());
  }
  status.set_has_erased_cells(
      status.pending_stripe_count() == 0 && status.pending_deletion_count() == 0 &&
      status.unconfirmed_node_count() == 0 && status.unlisted_attempt_ids().empty());
  status.set_is_complete(status.has_erased_cells() && undecided_keys.empty());
  return status;
}

}  // namespace fidelis
