#include "catalog/event_log.h"

#include <algorithm>
#include <utility>

#include "base/log.h"
#include "base/random.h"
#include "catalog/batch_origins.h"
#include "catalog/catalog_keys.h"
#include "catalog/event_history.h"
#include "catalog/part_set.h"
#include "catalog/pending_events.h"
#include "catalog/stripe_origins.h"
#include "model/format_version.h"
#include "model/record_content.h"
#include "proto/maintenance.pb.h"

namespace fidelis {
namespace {

/// A watermark calls the record set and other machines up to this count, and not every node.
constexpr size_t kWatermarkCandidateCount = 10;
/// How long an acknowledgment adds copies of earlier events. The maintenance leader adds the rest.
constexpr Duration kTopUpTimeout = 500ms;

/// Returns the writes of one missing event, or none.
Transaction find_missing_event(const CatalogSnapshot& snapshot) {
  const std::vector<proto::CatalogEvent> events = list_events(snapshot);
  for (const Batch* batch : snapshot.list_committed_batches()) {
    const std::string key = make_batch_key(batch->record.attempt_id());
    const uint64_t event_index = batch->record.commit_sequence() - 1;
    if ((event_index >= events.size() || !has_write(events[event_index], key)) &&
        snapshot.find_value(kLateEventPrefix + key) == nullptr) {
      return Transaction()
          .put_value(key, batch->record.SerializeAsString())
          .put_value(kLateEventPrefix + key, "");
    }
  }
  std::set<std::string_view> written_keys;
  for (const proto::CatalogEvent& event : events) {
    for (const proto::CatalogWrite& write : event.writes()) written_keys.insert(write.key());
  }
  for (const std::string& prefix : {kFreezePrefix, kUserPrefix, kRevocationPrefix, kAnnotationKey,
                                    kDrainsKey, kAcceptedDamageKey}) {
    for (const KeyValue* entry : snapshot.list_values(prefix)) {
      if (!written_keys.contains(entry->key))
        return Transaction().put_value(entry->key, entry->value);
    }
  }
  // 727122b gave finished parts an event, but not their abort.
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    if (batch->record.state() != proto::BATCH_STATE_ABORTED) continue;
    const std::string key = make_batch_key(attempt_id);
    if (written_keys.contains(PartKeys(attempt_id).plan) && !written_keys.contains(key))
      return Transaction().put_value(key, batch->record.SerializeAsString());
  }
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    Transaction transaction = find_missing_origins(snapshot, *batch);
    if (!transaction.puts.empty()) return transaction;
  }
  if (snapshot.list_values(kBatchOriginPrefix).empty()) return {};
  // The freezes of earlier versions do not list their restored batches.
  for (const KeyValue* entry : snapshot.list_values(kFreezePrefix)) {
    auto freeze = snapshot.parse_value<proto::FreezeRecord>(entry->key);
    const int listed_count = freeze.restored_batches_size();
    record_restored_batches(snapshot, freeze);
    if (freeze.restored_batches_size() != listed_count)
      return Transaction().put_value(entry->key, freeze.SerializeAsString());
  }
  return {};
}

std::set<std::string> list_drained_machines(const CatalogSnapshot& snapshot) {
  const auto drains = snapshot.parse_value<proto::MaintenanceSettings>(kDrainsKey);
  return {drains.drained_machines().begin(), drains.drained_machines().end()};
}

std::vector<proto::HeartbeatRequest> select_watermark_nodes(
    std::vector<proto::HeartbeatRequest> nodes, const MachineSet& members,
    const MachineSet& drained_machines) {
  std::ranges::sort(nodes, {}, [&](const auto& node) {
    return std::pair(!members.contains(node.machine()), mix_bits(node.node_id()));
  });
  MachineSet machines;
  std::erase_if(nodes, [&](const proto::HeartbeatRequest& node) {
    const bool is_member = members.contains(node.machine());
    if (!node.is_writable() || (!is_member && (machines.size() >= kWatermarkCandidateCount ||
                                               drained_machines.contains(node.machine())))) {
      return true;
    }
    return !machines.insert(node.machine()).second && !is_member;
  });
  return nodes;
}

proto::EventRecord make_event_record(const CatalogSnapshot& snapshot,
                                     const proto::CatalogEvent& event) {
  proto::EventRecord record;
  record.set_format_version(kCatalogFormat.version);
  *record.mutable_event() = event;
  for (const proto::CatalogWrite& write : event.writes()) {
    if (proto::BatchRecord written;
        write.key().starts_with(kBatchPrefix) && written.ParseFromString(write.value())) {
      const Batch* batch = snapshot.find_batch(written.attempt_id());
      if (batch != nullptr && publishes_manifest(event, written)) {
        set_record_content(batch->record.manifest(), *batch->compressed_manifest, record);
      }
    }
    proto::PagedValue reference;
    if (write.key().starts_with(kPartPrefix)) {
      reference = find_part_reference(write);
    } else if (write.key() != kAnnotationKey || !reference.ParseFromString(write.value())) {
      continue;
    }
    // A replaced annotation or a part of an ended attempt has no pages, and no recovery needs it.
    if (auto frame = snapshot.read_paged_value(reference))
      set_record_content(reference, frame.take_value(), record);
  }
  return record;
}

}  // namespace

Result<uint64_t> EventLog::append_event(
    const CatalogSnapshot& snapshot, Transaction transaction,
    const std::vector<Transaction::Deletion>& deferred_deletions) {
  const CatalogPosition position = get_position(snapshot);
  proto::CatalogEvent event =
      make_next_event(snapshot.parse_value<proto::CatalogEvent>(make_event_key(position.sequence)),
                      position.epoch_number);
  for (const Transaction::Put& put : transaction.puts) {
    proto::CatalogWrite& write = *event.add_writes();
    write.set_key(put.key);
    write.set_value(put.value);
  }
  add_pending_event(snapshot, deferred_deletions, transaction);
  add_last_event(event, transaction);
  transaction.require_revision(kHeadKey, snapshot.get_mod_revision(kHeadKey));
  FIDELIS_TRY(catalog_.commit_transaction(std::move(transaction)));
  return event.sequence();
}

Status EventLog::add_missing_events() { return add_events(find_missing_event); }

Status EventLog::add_missing_origins(uint64_t attempt_id) {
  return add_events([&](const CatalogSnapshot& snapshot) {
    const Batch* batch = snapshot.find_batch(attempt_id);
    return batch != nullptr ? find_missing_origins(snapshot, *batch) : Transaction();
  });
}

Status EventLog::add_events(const std::function<Transaction(const CatalogSnapshot&)>& find_writes) {
  while (!find_writes(*catalog_.get_snapshot()).puts.empty()) {
    FIDELIS_TRY(retry_transaction(catalog_, [&](const CatalogSnapshot& snapshot) -> Status {
      Transaction transaction = find_writes(snapshot);
      if (transaction.puts.empty()) return {};
      log_warning("adding the missing event of key={}", transaction.puts.front().key);
      FIDELIS_TRY(append_event(snapshot, std::move(transaction)));
      return {};
    }));
    FIDELIS_TRY(replicate_events());
  }
  return {};
}

Status EventLog::replicate_events() const {
  RecordReplicas replicas = list_replicas();
  const SnapshotPointer snapshot = FIDELIS_TRY(catalog_.synchronize_snapshot());
  if (judge_catalog(summarize_catalog(*snapshot), replicas.get_listing()) !=
      CatalogVerdict::kCurrent) {
    return make_error(ErrorCode::kUnavailable,
                      "the catalog lacks records that the nodes hold: sequence={}",
                      snapshot->get_last_sequence());
  }
  FIDELIS_TRY(quorum_.confirm_revision(get_event_revision(*snapshot)));
  replicas.set_top_up_timeout(kTopUpTimeout);
  FIDELIS_TRY(replicate_events(*snapshot, replicas));
  return publish_events(*snapshot);
}

Status EventLog::publish_events(const CatalogSnapshot& snapshot) const {
  if (!has_pending_events(snapshot)) return {};
  const uint64_t sequence = snapshot.get_last_sequence();
  FIDELIS_TRY(fidelis::publish_events(
      snapshot, sequence, std::bind_front(&Catalog::commit_idempotent_transaction, &catalog_)));
  const SnapshotPointer latest = FIDELIS_TRY(catalog_.synchronize_snapshot());
  // The guards also fail in a catalog with another history.
  const std::string event_key = make_event_key(sequence);
  const KeyValue* event = latest->find_value(event_key);
  if (event == nullptr || event->value != snapshot.find_value(event_key)->value ||
      get_published_revision(*latest) < event->mod_revision) {
    return make_error(ErrorCode::kUnavailable,
                      "the catalog was replaced before the publication of sequence={}", sequence);
  }
  return quorum_.confirm_revision(get_event_revision(*latest));
}

Status EventLog::complete_pending_events(const CatalogSnapshot& snapshot) const {
  return has_pending_events(snapshot) ? replicate_events() : Status();
}

Status EventLog::replicate_events(const CatalogSnapshot& snapshot, RecordReplicas& replicas,
                                  std::optional<uint32_t> epoch_number) {
  if (!epoch_number) epoch_number = get_position(snapshot).epoch_number;
  replicas.set_drained_machines(list_drained_machines(snapshot));
  const std::vector<proto::CatalogEvent> events = list_events(snapshot);
  FIDELIS_TRY(replicas.replicate_history(*epoch_number, events));
  return replicas.replicate_events(*epoch_number, events,
                                   std::bind_front(make_event_record, std::cref(snapshot)));
}

Status EventLog::write_watermark(int64_t revision) {
  const MutexLock lock(watermark_mutex_);
  const SnapshotPointer snapshot = catalog_.get_snapshot();
  if (watermark_.epoch_number == get_position(*snapshot).epoch_number &&
      watermark_.revision >= revision) {
    return {};
  }
  return store_watermark(*snapshot, /*requires_quorum=*/false);
}

Status EventLog::record_pause() {
  const MutexLock lock(watermark_mutex_);
  return store_watermark(*FIDELIS_TRY(catalog_.synchronize_snapshot()), /*requires_quorum=*/true);
}

Status EventLog::store_watermark(const CatalogSnapshot& snapshot, bool requires_quorum) {
  const CatalogPosition position = get_position(snapshot);
  const bool is_paused = snapshot.parse_value<proto::MaintenanceSettings>(kPauseKey).is_paused();
  // A watermark after the last record would pass for the loss of an event.
  if (watermark_.sequence != position.sequence) FIDELIS_TRY(replicate_events());
  const auto list_candidates = [&](const MachineSet& members) {
    return RecordReplicas(rpc_client_, select_watermark_nodes(registry_.list_live_nodes(), members,
                                                              list_drained_machines(snapshot)));
  };
  const RecordReplicas replicas = list_candidates(watermark_machines_);
  const MachineSet members = list_set_machines(FIDELIS_TRY(replicas.read_record_set()));
  FIDELIS_TRY(std::exchange(watermark_machines_, members) == members
                  ? replicas.write_watermark(position, is_paused, requires_quorum)
                  : list_candidates(members).write_watermark(position, is_paused, requires_quorum));
  watermark_ = position;
  is_paused_ = is_paused;
  return {};
}

Status EventLog::copy_watermark(const RecordReplicas& replicas, uint32_t epoch_number) {
  const MutexLock lock(watermark_mutex_);
  const RecordSummary records = replicas.read_summary();
  const auto [position, is_paused] =
      std::max(std::pair(watermark_, is_paused_), std::pair(records.watermark, records.is_paused));
  // The fence supersedes the watermark of an earlier epoch.
  if (position.revision == 0 || position.epoch_number != epoch_number) return {};
  return replicas.write_watermark(position, is_paused, /*requires_quorum=*/false);
}

}  // namespace fidelis
