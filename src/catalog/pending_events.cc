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
std::optional<proto::FormerValue> find_former_value(const CatalogSnapshot& snapshot,
                                                    const Transaction::Put& put) {
  proto::FormerValue former;
  former.set_key(put.key);
  if (put.key.starts_with(kFreezePrefix) || put.key == kAnnotationKey) {
    const KeyValue* entry = snapshot.find_value(put.key);
    if (entry == nullptr) return former;
    if (entry->value == put.value) return std::nullopt;
    former.set_value(entry->value);
    former.set_mod_revision(entry->mod_revision);
    return former;
  }
  proto::BatchRecord record;
  if (!put.key.starts_with(kBatchPrefix) || !record.ParseFromString(put.value) ||
      record.state() == proto::BATCH_STATE_ABORTED) {
    return std::nullopt;
  }
  const Batch* batch = snapshot.find_batch(record.attempt_id());
  if (batch == nullptr) return former;
  proto::BatchRecord former_record = batch->record;
  // A commit deletes the pages of the reservation's manifest.
  if (batch->is_ingesting()) former_record.clear_manifest();
  if (former_record.SerializeAsString() == put.value) return std::nullopt;
  auto& sample_indexes = *former_record.mutable_withdrawn_sample_indexes();
  if (std::ranges::mismatch(sample_indexes, record.withdrawn_sample_indexes()).in1 ==
      sample_indexes.end()) {
    former.set_omitted_sample_count(sample_indexes.size());
    sample_indexes.Clear();
  }
  former.set_value(former_record.SerializeAsString());
  former.set_mod_revision(batch->mod_revision);
  return former;
}

/// Returns the value of `former` with the sample indexes that it shares with the event `sequence`.
std::string expand_former_value(const CatalogSnapshot& snapshot, uint64_t sequence,
                                const proto::FormerValue& former) {
  if (former.omitted_sample_count() == 0) return former.value();
  proto::BatchRecord record;
  record.ParseFromString(former.value());
  const auto event = snapshot.parse_value<proto::CatalogEvent>(make_event_key(sequence));
  for (const proto::CatalogWrite& write : event.writes()) {
    proto::BatchRecord written;
    if (write.key() != former.key() || !written.ParseFromString(write.value())) continue;
    for (const uint32_t index :
         written.withdrawn_sample_indexes() | std::views::take(former.omitted_sample_count())) {
      record.add_withdrawn_sample_indexes(index);
    }
  }
  return record.SerializeAsString();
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
    if (auto former = find_former_value(snapshot, put)) {
      *pending.add_former_values() = std::move(*former);
    }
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
      std::string value = expand_former_value(*snapshot, pending.sequence(), former);
      FIDELIS_TRY(
          builder.apply_change({.entry = {former.key(), std::move(value), former.mod_revision()},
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
