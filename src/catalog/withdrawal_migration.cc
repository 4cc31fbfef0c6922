#include "catalog/withdrawal_migration.h"

#include <algorithm>

#include "catalog/batch_transitions.h"
#include "catalog/change_merge.h"
#include "catalog/event_history.h"
#include "model/record_content.h"

namespace fidelis {
namespace {

/// Adds what the withdrawn batches and name tombstones of `attempt_ids` lack of their withdrawn
/// names, and removes those from `attempt_ids` that lack nothing.
Status complete_withdrawn_names(const CoordinatorContext& context, const CatalogSnapshot& snapshot,
                                std::set<uint64_t>& attempt_ids) {
  if (attempt_ids.empty()) return {};
  // The record before the withdrawal or the omission of the batch.
  std::map<uint64_t, proto::BatchRecord> former_records;
  const std::vector<proto::CatalogEvent> events = list_events(snapshot);
  for (const proto::CatalogEvent& event : events) {
    for (const proto::BatchRecord& record : list_batch_writes(event)) {
      if (record.state() != proto::BATCH_STATE_COMMITTED) continue;
      for (const uint64_t id : {record.attempt_id(), make_name_tombstone_id(record.attempt_id())}) {
        if (attempt_ids.contains(id)) former_records[id] = record;
      }
    }
  }
  for (; !attempt_ids.empty(); attempt_ids.erase(attempt_ids.begin())) {
    const Batch& batch = *snapshot.find_batch(*attempt_ids.begin());
    const proto::BatchRecord& former = former_records[*attempt_ids.begin()];
    if (former.withdrawn_sample_indexes().empty()) continue;
    const proto::ErasedContent manifest =
        FIDELIS_TRY(summarize_commit(FIDELIS_TRY(context.event_log.list_replicas().read_event(
            make_record_name(events.at(former.commit_sequence() - 1))))));
    if (manifest.name_hashes().empty()) continue;
    proto::BatchRecord record = batch.record;
    std::set<uint32_t> sizes;
    for (const uint32_t index : former.withdrawn_sample_indexes()) {
      if (batch.record.withdrawn_name_hashes().empty())
        record.add_withdrawn_name_hashes(manifest.name_hashes(static_cast<int>(index)));
      if (manifest.long_name_sizes().contains(index))
        sizes.insert(manifest.long_name_sizes().at(index));
    }
    if (sizes.empty() && !batch.record.withdrawn_name_hashes().empty()) continue;
    record.mutable_long_name_sizes()->Assign(sizes.begin(), sizes.end());
    Transaction transaction;
    add_record_change(batch, record, transaction);
    FIDELIS_TRY(context.event_log.append_event(snapshot, std::move(transaction)));
    return make_error(ErrorCode::kConflict, "migrated the withdrawn names of batch_name={}",
                      record.batch_name());
  }
  return {};
}

}  // namespace

Status migrate_withdrawn_names(const CoordinatorContext& context, const CatalogSnapshot& snapshot) {
  std::set<uint64_t> attempt_ids;
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    if (batch->record.state() == proto::BATCH_STATE_WITHDRAWN &&
        batch->record.withdrawn_name_hashes().empty()) {
      attempt_ids.insert(attempt_id);
    }
  }
  return complete_withdrawn_names(context, snapshot, attempt_ids);
}

Status migrate_name_sizes(const CoordinatorContext& context, const CatalogSnapshot& snapshot,
                          std::set<uint64_t>& checked_attempt_ids) {
  std::set<uint64_t> attempt_ids;
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    const proto::BatchRecord& record = batch->record;
    if (record.state() == proto::BATCH_STATE_WITHDRAWN && !record.withdrawn_name_hashes().empty() &&
        record.long_name_sizes().empty() && checked_attempt_ids.insert(attempt_id).second) {
      attempt_ids.insert(attempt_id);
    }
  }
  Status status = complete_withdrawn_names(context, snapshot, attempt_ids);
  for (const uint64_t attempt_id : attempt_ids) checked_attempt_ids.erase(attempt_id);
  return status;
}

}  // namespace fidelis
