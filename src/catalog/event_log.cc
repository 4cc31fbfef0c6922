#include "catalog/event_log.h"

#include "catalog/catalog_keys.h"

namespace fidelis {
namespace {

proto::EventRecord make_event_record(const CatalogSnapshot& snapshot,
                                     const proto::CatalogEvent& event) {
  proto::EventRecord record;
  record.set_format_version(kCatalogFormatVersion);
  *record.mutable_event() = event;
  for (const Batch* batch : snapshot.list_committed_batches()) {
    if (batch->record.commit_sequence() == event.sequence()) {
      record.set_paged_content(*batch->compressed_manifest);
    }
  }
  for (const proto::CatalogWrite& write : event.writes()) {
    proto::PagedValue reference;
    if (write.key() != kAnnotationKey || !reference.ParseFromString(write.value())) continue;
    // An annotation that has been replaced has no pages, and no recovery needs it.
    if (auto frame = snapshot.read_paged_value(reference))
      record.set_paged_content(frame.take_value());
  }
  return record;
}

}  // namespace

void convert_to_event(uint64_t sequence, Transaction& transaction) {
  proto::CatalogEvent event;
  event.set_sequence(sequence);
  for (const Transaction::Put& put : transaction.puts) {
    proto::CatalogWrite& write = *event.add_writes();
    write.set_key(put.key);
    write.set_value(put.value);
  }
  proto::CatalogHead head;
  head.set_format_version(kCatalogFormatVersion);
  head.set_last_sequence(event.sequence());
  transaction.put_value(kHeadKey, head.SerializeAsString())
      .put_value(make_event_key(event.sequence()), event.SerializeAsString());
}

Result<uint64_t> EventLog::append_event(const CatalogSnapshot& snapshot, Transaction transaction) {
  const uint64_t sequence = snapshot.get_last_sequence() + 1;
  convert_to_event(sequence, transaction);
  transaction.require_revision(kHeadKey, snapshot.get_mod_revision(kHeadKey));
  FIDELIS_TRY(catalog_.commit_transaction(std::move(transaction)));
  return sequence;
}

Status EventLog::replicate_events() const {
  const SnapshotPointer snapshot = FIDELIS_TRY(catalog_.synchronize_snapshot());
  FIDELIS_TRY(quorum_.confirm_revision(snapshot->get_mod_revision(kHeadKey)));
  return replicate_events(*snapshot, survey_records());
}

Status EventLog::replicate_events(const CatalogSnapshot& snapshot, const RecordSurvey& survey) {
  std::vector<proto::CatalogEvent> events;
  for (const KeyValue* entry : snapshot.list_values(kEventPrefix)) {
    events.push_back(snapshot.parse_value<proto::CatalogEvent>(entry->key));
  }
  return survey.replicate_events(events, std::bind_front(make_event_record, std::cref(snapshot)));
}

}  // namespace fidelis
