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

void rejoin_freezes(const CatalogSnapshot& snapshot, uint64_t batch_id,
                    const proto::BatchRecord& source, proto::BatchRecord& record) {
  std::vector<proto::BatchRecord> former_records = list_omitted_batches(snapshot);
  std::erase_if(former_records, [&](const proto::BatchRecord& omitted) {
    return get_batch_origin(snapshot, {.record = omitted}).batch_id() != batch_id;
  });
  const std::vector<proto::CatalogEvent> events = list_events(snapshot);
  if (const uint64_t event_index = source.commit_sequence() - 1;
      former_records.empty() && event_index < events.size() &&
      is_placeholder(events[event_index])) {
    former_records.push_back(source);
  }
  if (former_records.empty()) return;
  record.set_former_commit_sequence(get_order_sequence(former_records.front()));
  std::set<uint64_t> freeze_ids;
  for (const proto::BatchRecord& omitted : former_records) {
    for (const proto::FreezeRecord& freeze : list_former_freezes(snapshot, events, omitted)) {
      freeze_ids.insert(compute_freeze_id(freeze));
    }
  }
  record.mutable_rejoined_freeze_ids()->Assign(freeze_ids.begin(), freeze_ids.end());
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
