#include "catalog/event_history.h"

#include <algorithm>

#include "base/digest.h"
#include "catalog/catalog_keys.h"
#include "etcd/voter_set.h"
#include "model/format_version.h"

namespace fidelis {

bool has_write(const proto::CatalogEvent& event, const std::string& key) {
  return std::ranges::count(event.writes(), key, &proto::CatalogWrite::key) != 0;
}

std::vector<proto::BatchRecord> list_batch_writes(const proto::CatalogEvent& event) {
  std::vector<proto::BatchRecord> records;
  for (const proto::CatalogWrite& write : event.writes()) {
    if (write.key().starts_with(kBatchPrefix))
      records.emplace_back().ParseFromString(write.value());
  }
  return records;
}

bool is_placeholder(const proto::CatalogEvent& event) {
  return event.writes().empty() && event.epoch_number() == 0;
}

bool publishes_manifest(const proto::CatalogEvent& event, const proto::BatchRecord& batch) {
  return batch.state() == proto::BATCH_STATE_COMMITTED &&
         (batch.commit_sequence() == event.sequence() ||
          has_write(event, kLateEventPrefix + make_batch_key(batch.attempt_id())));
}

bool publishes_content(const proto::CatalogEvent& event) {
  return std::ranges::any_of(event.writes(), [&](const proto::CatalogWrite& write) {
    proto::BatchRecord batch;
    return write.key() == kAnnotationKey || write.key().starts_with(kPartPrefix) ||
           (write.key().starts_with(kBatchPrefix) && batch.ParseFromString(write.value()) &&
            publishes_manifest(event, batch));
  });
}

std::string compute_event_digest(const proto::CatalogEvent& event) {
  return compute_digest(view_as_bytes(event.SerializeAsString())).serialize_bytes();
}

std::string make_record_name(const proto::CatalogEvent& event) {
  return fmt::format("{}{:010}.{}", kEventRecordPrefix, event.sequence(),
                     Digest::parse_bytes(compute_event_digest(event)).format_hex());
}

proto::CatalogEvent make_next_event(const proto::CatalogEvent& previous, uint32_t epoch_number) {
  proto::CatalogEvent event;
  event.set_sequence(previous.sequence() + 1);
  event.set_epoch_number(epoch_number);
  if (previous.sequence() != 0) event.set_previous_digest(compute_event_digest(previous));
  return event;
}

void add_last_event(const proto::CatalogEvent& event, Transaction& transaction) {
  proto::CatalogHead head;
  head.set_format_version(kCatalogFormat.version);
  head.set_last_sequence(event.sequence());
  transaction.put_value(kHeadKey, head.SerializeAsString())
      .put_value(make_event_key(event.sequence()), event.SerializeAsString());
}

std::vector<proto::CatalogEvent> list_events(const CatalogSnapshot& snapshot) {
  std::vector<proto::CatalogEvent> events;
  for (const KeyValue* entry : snapshot.list_values(kEventPrefix)) {
    events.emplace_back().ParseFromString(entry->value);
  }
  return events;
}

CatalogPosition get_position(const CatalogSnapshot& snapshot) {
  return {get_epoch_number(snapshot.get_epoch()), snapshot.get_last_sequence(),
          snapshot.get_revision()};
}

void add_to_summary(const proto::CatalogEvent& event, const std::string& record_name,
                    CatalogSummary& summary) {
  summary.record_names.insert(record_name);
  summary.record_names.insert(event.merged_record_names().begin(),
                              event.merged_record_names().end());
}

CatalogSummary summarize_catalog(const CatalogSnapshot& snapshot) {
  CatalogSummary summary{.position = get_position(snapshot),
                         .is_refused = snapshot.find_value(kRecoveryKey) != nullptr};
  for (const proto::CatalogEvent& event : list_events(snapshot)) {
    add_to_summary(event, make_record_name(event), summary);
  }
  return summary;
}

}  // namespace fidelis
