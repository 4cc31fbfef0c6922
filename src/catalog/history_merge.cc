#include "catalog/history_merge.h"

#include <algorithm>
#include <utility>

#include "base/digest.h"
#include "catalog/change_merge.h"
#include "catalog/event_history.h"

namespace fidelis {
namespace {

struct StoredEvent {
  proto::CatalogEvent event;
  std::string digest;
  std::string record_name;
};

/// By sequence, then by preference.
using EventIndex = std::multimap<uint64_t, StoredEvent>;
/// By sequence. It lacks the sequences without a record.
using History = std::map<uint64_t, const StoredEvent*>;

/// Stands in for an event whose loss an earlier recovery accepted.
proto::CatalogEvent make_placeholder(uint64_t sequence) {
  proto::CatalogEvent event;
  event.set_sequence(sequence);
  return event;
}

/// Returns the history that ends with `last`.
History trace_history(const EventIndex& events, const StoredEvent& last) {
  History history;
  std::set<std::string> merged_names;
  // An empty `digest` matches every event.
  const auto find_event = [&](uint64_t sequence, const std::string& digest) -> const StoredEvent* {
    for (auto [entry, end] = events.equal_range(sequence); entry != end; ++entry) {
      const StoredEvent& stored = entry->second;
      if (merged_names.contains(stored.record_name)) continue;
      if (digest.empty() || stored.digest == digest) return &stored;
    }
    return nullptr;
  };
  std::string digest = last.digest;
  for (uint64_t sequence = last.event.sequence(); sequence > 0; --sequence) {
    const StoredEvent* stored = find_event(sequence, std::exchange(digest, ""));
    if (stored == nullptr) {
      stored = find_event(sequence, compute_event_digest(make_placeholder(sequence)));
    }
    if (stored == nullptr) continue;
    history[sequence] = stored;
    digest = stored->event.previous_digest();
    merged_names.insert(stored->event.merged_record_names().begin(),
                        stored->event.merged_record_names().end());
  }
  return history;
}

EventValues replay_history(const History& history) {
  EventValues values;
  for (const auto& [sequence, stored] : history) {
    for (const auto& write : stored->event.writes()) values[write.key()] = write.value();
  }
  return values;
}

proto::CatalogEvent& append_event(MergedHistory& merged, uint32_t epoch_number) {
  return merged.events.emplace_back(make_next_event(
      merged.events.empty() ? proto::CatalogEvent::default_instance() : merged.events.back(),
      epoch_number));
}

/// Fills `merged` with the latest history, and returns the names of the records that it covers.
std::set<std::string> keep_latest_history(const EventIndex& events, CatalogPosition watermark,
                                          MergedHistory& merged) {
  const auto get_rank = [](const EventIndex::value_type& entry) {
    return CatalogPosition{entry.second.event.epoch_number(), entry.first};
  };
  History history;
  CatalogPosition position;
  if (!events.empty()) {
    const auto& latest = *std::ranges::max_element(events, {}, get_rank);
    history = trace_history(events, latest.second);
    position = get_rank(latest);
  }
  const uint64_t last_sequence =
      std::max(position.sequence, std::max(position, watermark).sequence);
  std::set<std::string> record_names;
  for (uint64_t sequence = 1; sequence <= last_sequence; ++sequence) {
    const auto found = history.find(sequence);
    if (found == history.end()) {
      merged.losses.push_back(
          fmt::format("no live node holds the record of sequence={}", sequence));
      merged.events.push_back(make_placeholder(sequence));
      continue;
    }
    const proto::CatalogEvent& event = merged.events.emplace_back(found->second->event);
    record_names.insert(found->second->record_name);
    record_names.insert(event.merged_record_names().begin(), event.merged_record_names().end());
  }
  merged.values = replay_history(history);
  return record_names;
}

}  // namespace

MergedHistory merge_histories(std::vector<proto::EventRecord> records, CatalogPosition watermark,
                              uint32_t epoch_number) {
  MergedHistory merged;
  EventIndex events;
  for (proto::EventRecord& record : records) {
    if (!record.paged_content().empty()) {
      const Digest digest = compute_digest(view_as_bytes(record.paged_content()));
      merged.paged_contents[digest.serialize_bytes()] = std::move(*record.mutable_paged_content());
    }
    const proto::CatalogEvent& event = record.event();
    events.emplace(event.sequence(),
                   StoredEvent{event, compute_event_digest(event), make_record_name(event)});
  }

  const std::set<std::string> kept_names = keep_latest_history(events, watermark, merged);
  for (const auto& [sequence, stored] : events) {
    if (kept_names.contains(stored.record_name)) continue;
    History origin = trace_history(events, stored);
    origin.erase(sequence);
    const EventValues writes = merge_changes(stored.event, replay_history(origin), merged);
    proto::CatalogEvent& event = append_event(merged, epoch_number);
    *event.mutable_merged_record_names() = stored.event.merged_record_names();
    event.add_merged_record_names(stored.record_name);
    for (const auto& [key, value] : writes) {
      proto::CatalogWrite& write = *event.add_writes();
      write.set_key(key);
      write.set_value(merged.values[key] = value);
    }
  }
  for (const auto& [sequence, stored] : events) mark_reordered_batches(stored.event, merged);
  append_event(merged, epoch_number);
  return merged;
}

}  // namespace fidelis
