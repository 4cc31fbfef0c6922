#include "catalog/event_consistency.h"

#include "catalog/catalog_keys.h"
#include "catalog/event_history.h"

namespace fidelis {

Status check_event_consistency(const CatalogSnapshot& snapshot) {
  // A recovery writes the keys in several transactions.
  if (snapshot.find_value(kRecoveryKey) != nullptr) return {};
  const std::vector<proto::CatalogEvent> events = list_events(snapshot);
  if (events.size() != snapshot.get_last_sequence()) {
    return make_error(ErrorCode::kCorruption, "the catalog has event_count={} last_sequence={}",
                      events.size(), snapshot.get_last_sequence());
  }
  std::map<std::string, std::string> expected_values;
  for (const proto::CatalogEvent& event : events) {
    for (const proto::CatalogWrite& write : event.writes()) {
      expected_values[write.key()] = write.value();
    }
  }
  for (const auto& [key, value] : expected_values) {
    const bool is_compared = key.starts_with(kFreezePrefix) || key.starts_with(kUserPrefix) ||
                             key.starts_with(kRevocationPrefix);
    const KeyValue* entry = snapshot.find_value(key);
    if (is_compared && (entry == nullptr || entry->value != value)) {
      return make_error(ErrorCode::kCorruption, "key={} differs from its last event", key);
    }
  }
  // Not the reverse: an incomplete recovery drops a batch and keeps its events.
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    const auto expected = expected_values.find(make_batch_key(attempt_id));
    if (expected != expected_values.end() &&
        expected->second != batch->record.SerializeAsString()) {
      return make_error(ErrorCode::kCorruption, "key={} differs from its last event",
                        expected->first);
    }
  }
  return {};
}

}  // namespace fidelis
