#include "catalog/pending_events.h"

#include <algorithm>
#include <optional>
#include <ranges>

#include "catalog/catalog_keys.h"
#include "catalog/snapshot_builder.h"

namespace fidelis {
namespace {

const std::string kPendingEventPrefix = "pending_events/";
/// Rewritten by each publication, because a deletion leaves no mod revision.
const std::string kPublicationKey = "publication";

/// Returns what readers get instead of `put`, or nothing if no query depends on it.
std::optional<KeyValue> find_former_value(const CatalogSnapshot& snapshot,
                                          const Transaction::Put& put) {
  if (put.key.starts_with(kFreezePrefix) || put.key == kAnnotationKey) {
    const KeyValue* entry = snapshot.find_value(put.key);
    return entry != nullptr ? *entry : KeyValue{.key = put.key};
  }
  proto::BatchRecord record;
  if (!put.key.starts_with(kBatchPrefix) || !record.ParseFromString(put.value) ||
      record.state() == proto::BATCH_STATE_ABORTED) {
    return std::nullopt;
  }
  const Batch* batch = snapshot.find_batch(record.attempt_id());
  if (batch == nullptr) return KeyValue{.key = put.key};
  proto::BatchRecord former = batch->record;
  // A commit deletes the pages of the reservation's manifest.
  if (batch->is_ingesting()) former.clear_manifest();
  return KeyValue{put.key, former.SerializeAsString(), batch->mod_revision};
}

proto::PendingEvent parse_pending_event(const KeyValue& entry) {
  proto::PendingEvent pending;
  pending.ParseFromString(entry.value);
  return pending;
}

}  // namespace

void add_pending_event(const CatalogSnapshot& snapshot,
                       const std::vector<Transaction::Deletion>& deferred_deletions,
                       Transaction& transaction) {
  proto::PendingEvent pending;
  pending.set_sequence(snapshot.get_last_sequence() + 1);
  for (const Transaction::Put& put : transaction.puts) {
    std::optional<KeyValue> entry = find_former_value(snapshot, put);
    if (!entry || entry->value == put.value) continue;
    proto::FormerValue& former = *pending.add_former_values();
    former.set_key(put.key);
    former.set_value(std::move(entry->value));
    former.set_mod_revision(entry->mod_revision);
  }
  if (pending.former_values().empty()) {
    FIDELIS_CHECK(deferred_deletions.empty());
    return;
  }
  for (const Transaction::Deletion& deletion : deferred_deletions) {
    proto::KeyRange& range = *pending.add_deletions();
    range.set_key(deletion.key);
    range.set_range_end(deletion.range_end);
  }
  transaction.put_value(fmt::format("{}{:010}", kPendingEventPrefix, pending.sequence()),
                        pending.SerializeAsString());
}

bool has_pending_events(const CatalogSnapshot& snapshot) {
  return !snapshot.list_values(kPendingEventPrefix).empty();
}

std::vector<proto::CatalogEvent> list_pending_events(const CatalogSnapshot& snapshot) {
  std::vector<proto::CatalogEvent> events;
  for (const KeyValue* entry : snapshot.list_values(kPendingEventPrefix)) {
    events.push_back(snapshot.parse_value<proto::CatalogEvent>(
        make_event_key(parse_pending_event(*entry).sequence())));
  }
  return events;
}

Status publish_events(const CatalogSnapshot& snapshot, uint64_t last_sequence,
                      const std::function<Result<int64_t>(Transaction)>& commit_transaction) {
  for (const KeyValue* entry : snapshot.list_values(kPendingEventPrefix)) {
    const proto::PendingEvent pending = parse_pending_event(*entry);
    if (pending.sequence() > last_sequence) break;
    Transaction transaction;
    transaction.require_revision(entry->key, entry->mod_revision)
        .delete_key(entry->key)
        .put_value(kPublicationKey, "");
    for (const proto::KeyRange& range : pending.deletions()) {
      transaction.deletions.push_back({range.key(), range.range_end()});
    }
    // After a conflict, another caller has published the event.
    const Result<int64_t> revision = commit_transaction(std::move(transaction));
    if (!revision && !revision.has_code(ErrorCode::kConflict)) return revision.get_error();
  }
  return {};
}

Result<SnapshotPointer> revert_pending_events(SnapshotPointer snapshot) {
  const std::vector<const KeyValue*> entries = snapshot->list_values(kPendingEventPrefix);
  if (entries.empty()) return snapshot;
  SnapshotBuilder builder(*snapshot);
  auto head = snapshot->parse_value<proto::CatalogHead>(kHeadKey);
  for (const KeyValue* entry : entries | std::views::reverse) {
    const proto::PendingEvent pending = parse_pending_event(*entry);
    head.set_last_sequence(pending.sequence() - 1);
    for (const proto::FormerValue& former : pending.former_values()) {
      FIDELIS_TRY(
          builder.apply_change({.entry = {former.key(), former.value(), former.mod_revision()},
                                .is_deletion = former.mod_revision() == 0}));
    }
  }
  FIDELIS_TRY(builder.apply_change(
      {.entry = {kHeadKey, head.SerializeAsString(), snapshot->get_mod_revision(kHeadKey)}}));
  const auto [revision, digest] = snapshot->get_version();
  return builder.build_snapshot(revision, digest, snapshot->get_epoch());
}

int64_t get_published_revision(const CatalogSnapshot& snapshot) {
  const std::vector<const KeyValue*> entries = snapshot.list_values(kPendingEventPrefix);
  return entries.empty() ? snapshot.get_revision() : entries.front()->mod_revision - 1;
}

int64_t get_event_revision(const CatalogSnapshot& snapshot) {
  return std::max(snapshot.get_mod_revision(kHeadKey), snapshot.get_mod_revision(kPublicationKey));
}

}  // namespace fidelis
