#include "catalog/event_log.h"

#include "catalog/catalog_keys.h"
#include "catalog/event_history.h"
#include "catalog/part_set.h"
#include "model/format_version.h"
#include "proto/maintenance.pb.h"

namespace fidelis {
namespace {

proto::EventRecord make_event_record(const CatalogSnapshot& snapshot,
                                     const proto::CatalogEvent& event) {
  proto::EventRecord record;
  record.set_format_version(kCatalogFormat.version);
  *record.mutable_event() = event;
  for (const proto::CatalogWrite& write : event.writes()) {
    if (proto::BatchRecord written;
        write.key().starts_with(kBatchPrefix) && written.ParseFromString(write.value())) {
      const Batch* batch = snapshot.find_batch(written.attempt_id());
      if (batch != nullptr && written.commit_sequence() == event.sequence()) {
        record.set_paged_content(*batch->compressed_manifest);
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
      record.set_paged_content(frame.take_value());
  }
  return record;
}

}  // namespace

Result<uint64_t> EventLog::append_event(const CatalogSnapshot& snapshot, Transaction transaction) {
  const CatalogPosition position = get_position(snapshot);
  proto::CatalogEvent event =
      make_next_event(snapshot.parse_value<proto::CatalogEvent>(make_event_key(position.sequence)),
                      position.epoch_number);
  for (const Transaction::Put& put : transaction.puts) {
    proto::CatalogWrite& write = *event.add_writes();
    write.set_key(put.key);
    write.set_value(put.value);
  }
  add_last_event(event, transaction);
  transaction.require_revision(kHeadKey, snapshot.get_mod_revision(kHeadKey));
  FIDELIS_TRY(catalog_.commit_transaction(std::move(transaction)));
  return event.sequence();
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
  FIDELIS_TRY(quorum_.confirm_revision(snapshot->get_mod_revision(kHeadKey)));
  return replicate_events(*snapshot, replicas);
}

Status EventLog::replicate_events(const CatalogSnapshot& snapshot, RecordReplicas& replicas,
                                  std::optional<uint32_t> epoch_number) {
  if (!epoch_number) epoch_number = get_position(snapshot).epoch_number;
  const auto drains = snapshot.parse_value<proto::MaintenanceSettings>(kDrainsKey);
  replicas.set_drained_machines(
      {drains.drained_machines().begin(), drains.drained_machines().end()});
  const std::vector<proto::CatalogEvent> events = list_events(snapshot);
  FIDELIS_TRY(replicas.replicate_history(*epoch_number, events));
  return replicas.replicate_events(*epoch_number, events,
                                   std::bind_front(make_event_record, std::cref(snapshot)));
}

}  // namespace fidelis
