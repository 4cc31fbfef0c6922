#include "catalog/omitted_batches.h"

#include <algorithm>

#include "catalog/batch_origins.h"
#include "catalog/catalog_keys.h"
#include "catalog/event_history.h"
#include "catalog/part_set.h"

namespace fidelis {
namespace {

constexpr int kMaxStopAttemptCount = 10;

/// Returns the freezes that were created with `omitted`.
std::vector<proto::FreezeRecord> list_former_freezes(const CatalogSnapshot& snapshot,
                                                     std::span<const proto::CatalogEvent> events,
                                                     const proto::BatchRecord& omitted) {
  const auto is_listed = [&](const proto::CatalogEvent& event) {
    return std::ranges::count(event.absent_sequences(), omitted.commit_sequence()) != 0;
  };
  // The recoveries of earlier releases listed no absent events.
  const bool was_listed = std::ranges::any_of(events, is_listed);
  std::vector<proto::FreezeRecord> freezes;
  for (const KeyValue* entry : snapshot.list_values(kFreezePrefix)) {
    auto freeze = snapshot.parse_value<proto::FreezeRecord>(entry->key);
    bool was_absent = false;
    for (const proto::CatalogEvent& event : events) {
      if (event.sequence() >= freeze.sequence()) break;
      if (event.sequence() <= omitted.commit_sequence()) continue;
      if (was_listed ? ends_recovery(event) : event.writes().empty()) {
        was_absent = !was_listed || is_listed(event);
      }
    }
    if (!was_absent && is_in_freeze(omitted, freeze)) freezes.push_back(std::move(freeze));
  }
  return freezes;
}

/// Returns the position and the freezes of a restored batch, if any freeze lists `batch_id`.
std::optional<FormerBatch> find_restored_member(const CatalogSnapshot& snapshot,
                                                uint64_t batch_id) {
  FormerBatch batch;
  for (const KeyValue* entry : snapshot.list_values(kFreezePrefix)) {
    const auto freeze = snapshot.parse_value<proto::FreezeRecord>(entry->key);
    for (const proto::FreezeRecord::RestoredBatch& restored : freeze.restored_batches()) {
      if (restored.batch_id() != batch_id) continue;
      batch.order_sequence = restored.order_sequence();
      batch.freeze_names[compute_freeze_id(freeze)] = freeze.name();
    }
  }
  return batch.freeze_names.empty() ? std::nullopt : std::optional(std::move(batch));
}

/// Returns the digests that the commit of `record`, as its ingest wrote it, has after `previous` in
/// each epoch up to `last_epoch_number`.
std::set<std::string> compute_commit_digests(proto::BatchRecord record,
                                             const proto::CatalogEvent& previous,
                                             uint32_t last_epoch_number) {
  record.set_state(proto::BATCH_STATE_COMMITTED);
  record.clear_abort_reason();
  record.clear_withdrawn_sample_indexes();
  record.clear_carrierless_sites();
  record.clear_erased_info_keys();
  record.clear_decided_withdrawal_count();
  proto::CatalogEvent event = make_next_event(previous, 0);
  proto::CatalogWrite& write = *event.add_writes();
  write.set_key(make_batch_key(record.attempt_id()));
  write.set_value(record.SerializeAsString());
  // Release 0.1.0 wrote no `previous_digest`.
  proto::CatalogEvent unchained_event = event;
  unchained_event.clear_previous_digest();
  std::set<std::string> digests = {compute_event_digest(unchained_event)};
  for (uint32_t number = previous.epoch_number(); number <= last_epoch_number; ++number) {
    event.set_epoch_number(number);
    digests.insert(compute_event_digest(event));
  }
  return digests;
}

/// Whether a placeholder in `events` stands for the commit of the batch that `request` restores.
/// Returns nothing if no digest decides that.
std::optional<bool> is_lost_commit(std::span<const proto::CatalogEvent> events,
                                   const proto::CommitImportRequest& request) {
  const proto::BatchRecord& source = request.record();
  const uint64_t index = source.commit_sequence() - 1;
  if (index >= events.size() || !is_placeholder(events[index])) return false;
  const proto::CatalogEvent& absent_event = proto::CatalogEvent::default_instance();
  const proto::CatalogEvent& next = index + 1 < events.size() ? events[index + 1] : absent_event;
  const std::string& lost_digest = next.previous_digest();
  if (lost_digest.empty() || lost_digest == compute_event_digest(events[index])) return {};
  if (!request.commit_event_digest().empty()) return request.commit_event_digest() == lost_digest;
  // The backup of an earlier release has no digest, but the whole event of an ingest's commit.
  const proto::CatalogEvent& previous = index == 0 ? absent_event : events[index - 1];
  if (compute_commit_digests(source, previous, next.epoch_number()).contains(lost_digest))
    return true;
  const bool may_be_merged =
      next.epoch_number() != 0 &&
      std::ranges::none_of(events.first(index), [&](const proto::CatalogEvent& event) {
        return ends_recovery(event) && event.epoch_number() == next.epoch_number();
      });
  const bool is_reproducible = source.attempt_id() == request.origin().batch_id() &&
                               source.has_manifest() && !may_be_merged &&
                               (index == 0 || !is_placeholder(previous));
  return is_reproducible ? std::optional(false) : std::nullopt;
}

}  // namespace

std::vector<proto::BatchRecord> list_omitted_batches(const CatalogSnapshot& snapshot) {
  EventValues values;
  for (const proto::CatalogEvent& event : list_events(snapshot)) replay_event(event, values);
  std::vector<proto::BatchRecord> records = list_batch_records(values);
  std::erase_if(records, [&](const proto::BatchRecord& record) {
    return record.state() != proto::BATCH_STATE_COMMITTED ||
           snapshot.find_batch(record.attempt_id()) != nullptr;
  });
  return records;
}

OmittedBatchFinder::OmittedBatchFinder(const CatalogSnapshot& snapshot)
    : snapshot_(snapshot),
      events_(list_events(snapshot)),
      omitted_records_(list_omitted_batches(snapshot)) {}

std::optional<FormerBatch> OmittedBatchFinder::find_batch(
    const proto::CommitImportRequest& request) const {
  std::vector<proto::BatchRecord> records;
  for (const proto::BatchRecord& omitted : omitted_records_) {
    if (get_batch_origin(snapshot_, {.record = omitted}).batch_id() == request.origin().batch_id())
      records.push_back(omitted);
  }
  std::optional<FormerBatch> listed = find_restored_member(snapshot_, request.origin().batch_id());
  FormerBatch batch = listed.value_or(FormerBatch());
  if (records.empty()) {
    const std::optional<bool> is_lost = is_lost_commit(events_, request);
    if (!is_lost.value_or(request.has_same_history())) return listed;
    batch.is_assumed = !is_lost && request.is_history_assumed();
    if (batch.is_assumed && listed) return listed;
    records.push_back(request.record());
  }
  batch.order_sequence = get_order_sequence(records.front());
  for (const proto::BatchRecord& omitted : records) {
    for (const proto::FreezeRecord& freeze : list_former_freezes(snapshot_, events_, omitted))
      batch.freeze_names[compute_freeze_id(freeze)] = freeze.name();
  }
  return batch;
}

Status rejoin_freezes(const CatalogSnapshot& snapshot, const proto::CommitImportRequest& request,
                      proto::BatchRecord& record) {
  const std::optional<FormerBatch> batch = OmittedBatchFinder(snapshot).find_batch(request);
  if (!batch) return {};
  if (batch->is_assumed && !batch->freeze_names.empty()) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "it belongs to freeze \"{}\" only if it is the batch whose record of sequence={} a "
        "recovery has lost, and this backup of an earlier release does not show that. Pass "
        "--backup-origin=same-deployment, or --backup-origin=other-deployment if the cluster "
        "was deployed again after the backup",
        batch->freeze_names.begin()->second, request.record().commit_sequence());
  }
  record.set_former_commit_sequence(batch->order_sequence);
  record.clear_rejoined_freeze_ids();
  for (const auto& [freeze_id, name] : batch->freeze_names)
    record.add_rejoined_freeze_ids(freeze_id);
  return {};
}

std::set<uint64_t> list_attempts_with_content(const CatalogSnapshot& snapshot) {
  std::set<uint64_t> attempt_ids;
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    if (batch->is_committed() ||
        !snapshot.list_values(PartKeys(attempt_id).finished_prefix).empty()) {
      attempt_ids.insert(attempt_id);
    }
  }
  return attempt_ids;
}

Status stop_checked_catalog(Catalog& catalog, EtcdClient& etcd, const VerifiedLoad& load) {
  const std::set<uint64_t> checked_ids = list_attempts_with_content(*load.snapshot);
  for (int attempt = 0; attempt < kMaxStopAttemptCount; ++attempt) {
    const SnapshotPointer latest = FIDELIS_TRY(catalog.synchronize_load(load.load_id));
    if (!std::ranges::includes(checked_ids, list_attempts_with_content(*latest))) break;
    const Result<int64_t> revision = etcd.commit_transaction(
        Transaction()
            .require_revision(kHeadKey, latest->get_mod_revision(kHeadKey))
            .put_value(kRecoveryKey, "the restoration of an omitted batch has not finished"));
    if (revision) return {};
    if (!revision.has_code(ErrorCode::kConflict)) return revision.get_error();
  }
  return make_error(ErrorCode::kUnavailable,
                    "the catalog has changed since the restoration was checked at sequence={}",
                    load.snapshot->get_last_sequence());
}

}  // namespace fidelis
