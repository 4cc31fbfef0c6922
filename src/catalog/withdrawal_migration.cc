#include "catalog/withdrawal_migration.h"

#include <algorithm>

#include "catalog/batch_transitions.h"
#include "catalog/catalog_keys.h"
#include "catalog/event_history.h"
#include "catalog/withdrawal.h"
#include "model/manifest_encoding.h"

namespace fidelis {

Status migrate_withdrawn_names(const CoordinatorContext& context, const CatalogSnapshot& snapshot) {
  // By key: the record before the withdrawal of the batch.
  std::map<std::string, proto::BatchRecord> former_records;
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    if (batch->record.state() == proto::BATCH_STATE_WITHDRAWN &&
        batch->record.withdrawn_name_hashes().empty()) {
      former_records[make_batch_key(attempt_id)];
    }
  }
  if (former_records.empty()) return {};
  const std::vector<proto::CatalogEvent> events = list_events(snapshot);
  for (const proto::CatalogEvent& event : events) {
    for (const proto::CatalogWrite& write : event.writes()) {
      if (proto::BatchRecord record; former_records.contains(write.key()) &&
                                     record.ParseFromString(write.value()) &&
                                     record.state() == proto::BATCH_STATE_COMMITTED) {
        former_records[write.key()] = std::move(record);
      }
    }
  }
  for (const auto& [key, former] : former_records) {
    if (former.withdrawn_sample_indexes().empty()) continue;
    const proto::EventRecord commit = FIDELIS_TRY(context.event_log.list_replicas().read_event(
        make_record_name(events.at(former.commit_sequence() - 1))));
    if (commit.paged_content().empty()) continue;
    const std::vector<uint64_t> hashes =
        hash_withdrawn_names({.record = former,
                              .manifest = std::make_shared<proto::Manifest>(
                                  FIDELIS_TRY(decompress_manifest(commit.paged_content())))});
    const Batch& batch = *snapshot.find_batch(former.attempt_id());
    proto::BatchRecord record = batch.record;
    record.mutable_withdrawn_name_hashes()->Assign(hashes.begin(), hashes.end());
    Transaction transaction;
    add_record_change(batch, record, transaction);
    FIDELIS_TRY(context.event_log.append_event(snapshot, std::move(transaction)));
    return make_error(ErrorCode::kConflict, "migrated the withdrawn names of batch_name={}",
                      record.batch_name());
  }
  return {};
}

}  // namespace fidelis
