#include "catalog/history_merge.h"

#include <algorithm>
#include <iterator>
#include <memory>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/digest.h"
#include "catalog/batch_compatibility.h"
#include "catalog/catalog_keys.h"
#include "catalog/change_merge.h"
#include "catalog/event_history.h"
#include "catalog/name_hash_pages.h"
#include "catalog/part_recovery.h"
#include "catalog/returned_batches.h"
#include "catalog/withdrawal.h"
#include "catalog/withdrawal_counts.h"
#include "model/manifest_encoding.h"
#include "model/record_content.h"

namespace fidelis {
namespace {

struct StoredEvent {
  proto::CatalogEvent event;
  std::string digest;
  std::string record_name;
  /// A HistoryRecord names it.
  bool is_in_catalog = false;
};

/// By sequence, then by preference.
using EventIndex = std::multimap<uint64_t, StoredEvent>;

struct History {
  /// By sequence. It lacks the sequences without a record.
  std::map<uint64_t, const StoredEvent*> events;
  /// Where no digest decided between several events.
  std::set<uint64_t> ambiguous_sequences;
};

/// Stands in for an event whose loss an earlier recovery accepted.
proto::CatalogEvent make_placeholder(uint64_t sequence) {
  proto::CatalogEvent event;
  event.set_sequence(sequence);
  return event;
}

/// Orders the events of one sequence by the evidence that the latest catalog had them. An event
/// without writes is a recovery's, which came after the history that it lost.
auto get_evidence_rank(const StoredEvent& stored) {
  return std::tuple(stored.event.epoch_number(), stored.is_in_catalog,
                    stored.event.writes().empty());
}

/// Returns the history that ends with `last`. Where it has a choice, it avoids `avoided_names`.
History trace_history(const EventIndex& events, const StoredEvent& last,
                      const std::set<std::string>& avoided_names = {}) {
  History history;
  std::set<std::string> merged_names;
  // An empty `digest` matches every event.
  const auto find_events = [&](uint64_t sequence, const std::string& digest) {
    std::vector<const StoredEvent*> matches;
    for (auto [entry, end] = events.equal_range(sequence); entry != end; ++entry) {
      const StoredEvent& stored = entry->second;
      if (merged_names.contains(stored.record_name)) continue;
      if (digest.empty() || stored.digest == digest) matches.push_back(&stored);
    }
    return matches;
  };
  std::string digest = last.digest;
  for (uint64_t sequence = last.event.sequence(); sequence > 0; --sequence) {
    std::vector<const StoredEvent*> matches = find_events(sequence, std::exchange(digest, ""));
    if (matches.empty()) {
      matches = find_events(sequence, compute_event_digest(make_placeholder(sequence)));
    }
    if (matches.empty()) continue;
    if (matches.size() > 1) history.ambiguous_sequences.insert(sequence);
    const StoredEvent* stored = std::ranges::max(matches, {}, [&](const StoredEvent* match) {
      return std::pair(!avoided_names.contains(match->record_name), get_evidence_rank(*match));
    });
    history.events[sequence] = stored;
    digest = stored->event.previous_digest();
    merged_names.insert(stored->event.merged_record_names().begin(),
                        stored->event.merged_record_names().end());
  }
  return history;
}

/// Events without a digest that follow a catalog's last one may continue its rival instead. Returns
/// that last event if `history` has such a place.
const StoredEvent* find_contested_end(const History& history) {
  for (const uint64_t sequence : history.ambiguous_sequences) {
    const auto next = history.events.find(sequence + 1);
    if (history.events.at(sequence)->is_in_catalog && next != history.events.end() &&
        !next->second->is_in_catalog) {
      return history.events.at(sequence);
    }
  }
  return nullptr;
}

std::vector<proto::BatchRecord> list_committed_writes(const proto::CatalogEvent& event) {
  std::vector<proto::BatchRecord> records = list_batch_writes(event);
  std::erase_if(records,
                [](const auto& record) { return record.state() != proto::BATCH_STATE_COMMITTED; });
  return records;
}

const std::string& find_manifest_digest(const MergedHistory& merged,
                                        const proto::BatchRecord& record) {
  const auto committed = merged.manifest_digests.find(record.attempt_id());
  return record.has_manifest() || committed == merged.manifest_digests.end()
             ? record.manifest().digest()
             : committed->second;
}

ManifestSummary parse_summary(const proto::ErasedContent& summary) {
  return {summary.content_digest(),
          {summary.name_hashes().begin(), summary.name_hashes().end()},
          {summary.long_name_sizes().begin(), summary.long_name_sizes().end()}};
}

EventValues replay_history(const History& history) {
  EventValues values;
  for (const auto& [sequence, stored] : history.events) replay_event(stored->event, values);
  return values;
}

proto::CatalogEvent& append_event(MergedHistory& merged, uint32_t epoch_number) {
  return merged.events.emplace_back(make_next_event(
      merged.events.empty() ? proto::CatalogEvent::default_instance() : merged.events.back(),
      epoch_number));
}

/// Appends an event with `writes`, and applies them.
proto::CatalogEvent& append_writes(const EventValues& writes, uint32_t epoch_number,
                                   MergedHistory& merged) {
  proto::CatalogEvent& event = append_event(merged, epoch_number);
  for (const auto& [key, value] : writes) {
    proto::CatalogWrite& write = *event.add_writes();
    write.set_key(key);
    write.set_value(merged.values[key] = value);
  }
  return event;
}

/// As append_writes(). The name hashes that would exceed one request to etcd precede the event, in
/// pages, so that a history which has the event has them too.
proto::CatalogEvent& append_paged_writes(EventValues writes, uint32_t epoch_number,
                                         MergedHistory& merged) {
  constexpr size_t kMaxRecordBytes = 8 << 20;
  for (auto& [key, value] : writes) {
    if (!key.starts_with(kBatchPrefix) || value.size() <= kMaxRecordBytes) continue;
    proto::BatchRecord record;
    record.ParseFromString(value);
    for (const proto::BatchRecord& page : take_name_hash_pages(record)) {
      const std::string page_key = make_batch_key(page.attempt_id());
      if (merged.values.contains(page_key)) continue;
      append_writes({{page_key, page.SerializeAsString()}}, epoch_number, merged);
    }
    value = record.SerializeAsString();
  }
  return append_writes(writes, epoch_number, merged);
}

/// Fills `merged` with the latest history, and returns that.
History keep_latest_history(const EventIndex& events, CatalogPosition watermark,
                            MergedHistory& merged) {
  const auto get_rank = [](const EventIndex::value_type& entry) {
    return std::pair(CatalogPosition{entry.second.event.epoch_number(), entry.first},
                     get_evidence_rank(entry.second));
  };
  History history;
  CatalogPosition position;
  if (!events.empty()) {
    const auto& latest = *std::ranges::max_element(events, {}, get_rank);
    history = trace_history(events, latest.second);
    position = get_rank(latest).first;
  }
  uint64_t last_sequence = std::max(position.sequence, std::max(position, watermark).sequence);
  for (uint64_t sequence = 1; sequence <= last_sequence; ++sequence) {
    if (history.events.contains(sequence)) continue;
    merged.losses.push_back(fmt::format("no live node holds the record of sequence={}", sequence));
  }
  if (const StoredEvent* last = find_contested_end(history)) {
    history = trace_history(events, *last);
    last_sequence = last->event.sequence();
  }
  for (uint64_t sequence = 1; sequence <= last_sequence; ++sequence) {
    const auto found = history.events.find(sequence);
    const proto::CatalogEvent& event = merged.events.emplace_back(
        found == history.events.end() ? make_placeholder(sequence) : found->second->event);
    if (is_placeholder(event)) {
      merged.absent_sequences.insert(sequence);
    } else if (ends_recovery(event)) {
      merged.former_absent_sequences = {event.absent_sequences().begin(),
                                        event.absent_sequences().end()};
    }
  }
  merged.values = replay_history(history);
  return history;
}

void rebuild_renamed_manifest(const proto::BatchRecord& stored, const proto::BatchRecord& renamed,
                              MergedHistory& merged) {
  const auto compute_frame_digest = [](const std::string& frame) {
    return compute_digest(view_as_bytes(frame)).serialize_bytes();
  };
  proto::Manifest manifest = merged.load_manifest(stored);
  manifest.set_batch_name(renamed.batch_name());
  const std::string frame = compress_manifest(manifest);
  merged.paged_contents[compute_frame_digest(frame)] = frame;
  // A replacement cannot give the digest of a manifest that was renamed before the erasure.
  const std::string& stored_digest = stored.manifest().digest();
  if (compute_frame_digest(merged.paged_contents.at(stored_digest)) != stored_digest &&
      stored.batch_name() != renamed.batch_name() &&
      std::ranges::equal(stored.abandoned_stripe_bounds(), renamed.abandoned_stripe_bounds())) {
    merged.paged_contents[renamed.manifest().digest()] = frame;
  }
}

/// No record has the new manifest of a batch that a recovery has both renamed and left out. It
/// differs from the earlier one only in the name.
void rebuild_renamed_manifests(const EventIndex& events, MergedHistory& merged) {
  std::map<uint64_t, proto::BatchRecord> stored_records;
  std::map<uint64_t, const ManifestSummary*> erased_summaries;
  for (const auto& [sequence, stored] : events) {
    for (const proto::BatchRecord& record : list_committed_writes(stored.event)) {
      if (merged.paged_contents.contains(record.manifest().digest())) {
        stored_records.try_emplace(record.attempt_id(), record);
      } else if (stored_records.contains(record.attempt_id())) {
        rebuild_renamed_manifest(stored_records[record.attempt_id()], record, merged);
      } else if (const auto erased = merged.manifest_summaries.find(record.manifest().digest());
                 erased != merged.manifest_summaries.end()) {
        erased_summaries.try_emplace(record.attempt_id(), &erased->second);
      } else if (erased_summaries.contains(record.attempt_id())) {
        merged.manifest_summaries[record.manifest().digest()] =
            *erased_summaries[record.attempt_id()];
      }
    }
  }
}

/// Returns the empty events of `kept` that certainly replace no lost one. Before the first epoch,
/// only release 0.1.0 has written any, and each of its recoveries has ended with one.
std::vector<uint64_t> list_former_recoveries(const History& kept, uint32_t epoch_number) {
  if (epoch_number != 1) return {};
  std::vector<uint64_t> sequences;
  for (const auto& [sequence, stored] : kept.events) {
    if (is_placeholder(stored->event)) sequences = {sequence};
  }
  return sequences;
}

/// Returns the names of the records that `history` covers.
std::set<std::string> list_record_names(const History& history) {
  std::set<std::string> names;
  for (const auto& [sequence, stored] : history.events) {
    const auto& merged_names = stored->event.merged_record_names();
    names.insert(merged_names.begin(), merged_names.end());
    names.insert(stored->record_name);
  }
  return names;
}

/// Describes the catalog that had the event of `sequence`, up to the recovery that left it out.
ChangeOrigin describe_former_catalog(const MergedHistory& merged, uint64_t sequence) {
  const auto later_events = merged.events | std::views::drop(sequence);
  auto end = std::ranges::find_if(later_events, [&](const proto::CatalogEvent& event) {
    return std::ranges::count(event.absent_sequences(), sequence) != 0;
  });
  // Earlier releases listed no absent events.
  if (end == later_events.end()) end = later_events.begin();
  ChangeOrigin origin{.is_earlier = true};
  EventValues final_values;
  for (const proto::CatalogEvent& event : std::ranges::subrange(merged.events.begin(), end)) {
    replay_event(event, final_values);
    if (!merged.former_absent_sequences.contains(event.sequence())) {
      replay_event(event, origin.common_values);
    }
  }
  origin.final_values = std::make_shared<EventValues>(std::move(final_values));
  return origin;
}

/// Whether the latest catalog may have lacked the batch of `commit_sequence`. If not, a later batch
/// has superseded it only because a withdrawal's record is lost.
bool may_have_been_omitted(const History& history, const MergedHistory& merged,
                           uint64_t commit_sequence) {
  if (merged.former_absent_sequences.contains(commit_sequence) ||
      std::ranges::none_of(merged.events | std::views::drop(commit_sequence), is_placeholder)) {
    return true;
  }
  // Release 0.1.0 wrote no `previous_digest`, and its recoveries listed no omission.
  for (auto entry = history.events.lower_bound(commit_sequence);
       entry != history.events.end() && entry->second->event.previous_digest().empty(); ++entry) {
    if (is_placeholder(entry->second->event) ||
        history.ambiguous_sequences.contains(entry->first)) {
      return true;
    }
  }
  return false;
}

/// The kept events need not all have been in one catalog. Appends events that restore what an
/// ingest, a freeze and a withdrawal ensure.
void repair_history(const History& history, uint32_t epoch_number, MergedHistory& merged) {
  const auto apply_writes = [&](EventValues writes) {
    std::erase_if(writes, [&](const auto& write) {
      const auto current = merged.values.find(write.first);
      return current != merged.values.end() && *current == write;
    });
    if (!writes.empty()) append_paged_writes(std::move(writes), epoch_number, merged);
  };
  for (const uint64_t sequence : history.ambiguous_sequences) {
    const StoredEvent& stored = *history.events.at(sequence);
    if (stored.is_in_catalog) continue;
    (stored.event.writes().empty() ? merged.warnings : merged.losses)
        .push_back(fmt::format("two histories have an event of sequence={}, and no record says "
                               "which one the later events follow, so a later freeze may differ",
                               sequence));
  }
  // A catalog without an event may have overwritten its withdrawal or revocation.
  for (const auto& [sequence, stored] : history.events) {
    const bool was_missed =
        merged.former_absent_sequences.contains(sequence) ||
        (history.ambiguous_sequences.contains(sequence) && !stored->is_in_catalog);
    const ChangeOrigin origin =
        was_missed ? describe_former_catalog(merged, sequence) : ChangeOrigin();
    for (const proto::CatalogWrite& write : stored->event.writes()) {
      proto::BatchRecord latest;
      const bool is_batch = write.key().starts_with(kBatchPrefix) &&
                            latest.ParseFromString(merged.values.at(write.key()));
      // A later write of the same catalog includes this one.
      const bool is_missed_user = was_missed && write.key().starts_with(kUserPrefix) &&
                                  origin.final_values->at(write.key()) == write.value();
      // Earlier releases listed no absent events. A committed batch's record only grows, so
      // repeating a write that it has changes nothing.
      if (latest.state() == proto::BATCH_STATE_COMMITTED || (was_missed && is_batch) ||
          is_missed_user) {
        apply_writes(merge_value(write.key(), write.value(), origin, merged));
      }
    }
  }
  for (const proto::BatchRecord& record : apply_repeated_withdrawals(merged)) {
    apply_writes({{make_batch_key(record.attempt_id()), record.SerializeAsString()}});
  }
  for (const proto::BatchRecord& record : remove_superseded_batches(merged)) {
    const std::string key = make_batch_key(record.attempt_id());
    if (record.state() == proto::BATCH_STATE_WITHDRAWN) {
      apply_writes({{key, record.SerializeAsString()}});
      continue;
    }
    ChangeOrigin origin = describe_former_catalog(merged, record.commit_sequence());
    origin.was_batch_known = !may_have_been_omitted(history, merged, record.commit_sequence());
    apply_writes(merge_value(key, record.SerializeAsString(), std::move(origin), merged));
  }
  apply_writes(exclude_absent_batches(merged));
}

/// Appends an event for each one that `kept` does not cover.
void merge_other_events(const EventIndex& events, const History& kept, uint32_t epoch_number,
                        MergedHistory& merged) {
  const std::set<std::string> kept_names = list_record_names(kept);
  std::set<std::string> own_names;
  for (const auto& [sequence, stored] : kept.events) own_names.insert(stored->record_name);
  // Of the longest history that has the event.
  std::map<const StoredEvent*, std::shared_ptr<const EventValues>> final_values;
  std::vector<const EventValues*> history_values = {&merged.kept_values};
  for (const auto& [last_sequence, last] : events | std::views::reverse) {
    if (kept_names.contains(last.record_name) || final_values.contains(&last)) continue;
    const History history = trace_history(events, last, own_names);
    const auto values = std::make_shared<EventValues>(replay_history(history));
    for (const auto& [sequence, stored] : history.events) final_values.emplace(stored, values);
    final_values.emplace(&last, values);
    history_values.push_back(values.get());
  }
  merged.kept_values = merged.values;
  std::vector<const proto::CatalogEvent*> kept_events;
  for (const proto::CatalogEvent& event : merged.events) kept_events.push_back(&event);
  merged.withdrawal_counts = count_withdrawals(kept_events, merged);

  for (const auto& [sequence, stored] : events) {
    if (kept_names.contains(stored.record_name)) continue;
    ChangeOrigin origin{.final_values = final_values.at(&stored)};
    History history = trace_history(events, stored, own_names);
    std::vector<const proto::CatalogEvent*> origin_events;
    for (const auto& entry : history.events) {
      origin_events.push_back(&entry.second->event);
      for (const proto::BatchRecord& record : list_committed_writes(entry.second->event)) {
        origin.committed_attempt_ids.insert(record.attempt_id());
      }
    }
    origin.withdrawal_counts = count_withdrawals(origin_events, merged);
    history.events.erase(sequence);
    origin.former_values = replay_history(history);
    std::erase_if(history.events, [&](const auto& entry) {
      return !kept_names.contains(entry.second->record_name);
    });
    origin.common_values = replay_history(history);
    proto::CatalogEvent& event =
        append_paged_writes(merge_changes(stored.event, origin, merged), epoch_number, merged);
    *event.mutable_merged_record_names() = stored.event.merged_record_names();
    event.add_merged_record_names(stored.record_name);
  }
  std::ranges::copy(list_displaced_parts(merged, history_values),
                    std::back_inserter(merged.losses));
}

}  // namespace

void replay_event(const proto::CatalogEvent& event, EventValues& values) {
  for (const auto& write : event.writes()) values[write.key()] = write.value();
}

std::vector<proto::BatchRecord> list_batch_records(const EventValues& values) {
  std::vector<proto::BatchRecord> records;
  for (const auto& [key, value] : values) {
    if (key.starts_with(kBatchPrefix)) records.emplace_back().ParseFromString(value);
  }
  std::ranges::sort(records, {}, &proto::BatchRecord::commit_sequence);
  return records;
}

bool ends_recovery(const proto::CatalogEvent& event) {
  return event.epoch_number() != 0 && event.writes().empty() && event.merged_record_names().empty();
}

std::map<uint64_t, uint64_t> find_first_commits(std::span<const proto::CatalogEvent> events) {
  std::map<uint64_t, uint64_t> sequences;
  for (const proto::CatalogEvent& event : events) {
    for (const proto::BatchRecord& record : list_committed_writes(event))
      sequences.try_emplace(record.attempt_id(), record.commit_sequence());
  }
  return sequences;
}

bool MergedHistory::has_commit(const proto::BatchRecord& record) const {
  return std::ranges::any_of(events, [&](const proto::CatalogEvent& event) {
    return std::ranges::count(list_committed_writes(event), record.attempt_id(),
                              &proto::BatchRecord::attempt_id) != 0;
  });
}

bool MergedHistory::is_imported_withdrawal(const proto::BatchRecord& record) const {
  const uint64_t event_index = record.commit_sequence() - 1;
  const bool has_lost_commit = event_index < events.size() && is_placeholder(events[event_index]);
  const auto is_origin = [&](const auto& entry) {
    return entry.first == record.attempt_id() ||
           make_name_tombstone_id(entry.first) == record.attempt_id();
  };
  return record.state() == proto::BATCH_STATE_WITHDRAWN && !has_lost_commit &&
         std::ranges::none_of(manifest_digests, is_origin);
}

proto::Manifest MergedHistory::load_manifest(const proto::BatchRecord& record) const {
  const auto frame = paged_contents.find(find_manifest_digest(*this, record));
  if (frame == paged_contents.end()) return {};
  Result<proto::Manifest> manifest = decompress_manifest(frame->second);
  return manifest ? manifest.take_value() : proto::Manifest();
}

const ManifestSummary& MergedHistory::summarize_manifest(const proto::BatchRecord& record) const {
  const auto [entry, is_new] = manifest_summaries.try_emplace(find_manifest_digest(*this, record));
  if (is_new) entry->second = parse_summary(fidelis::summarize_manifest(load_manifest(record)));
  return entry->second;
}

std::set<uint64_t> MergedHistory::list_withdrawn_hashes(const proto::BatchRecord& record,
                                                        const proto::BatchRecord& former) const {
  // The list of a committed batch only grows, and the usual write adds little to it.
  const auto& indexes = record.withdrawn_sample_indexes();
  const auto common_count =
      std::ranges::mismatch(indexes, former.withdrawn_sample_indexes()).in1 - indexes.begin();
  // Sorted, because inserting a million hashes into a set in their random order takes seconds.
  const auto list_hashes = [&](const proto::BatchRecord& source) {
    std::vector<uint64_t> hashes(source.withdrawn_name_hashes().begin(),
                                 source.withdrawn_name_hashes().end());
    if (!source.withdrawn_sample_indexes().empty()) {
      const std::vector<uint64_t>& name_hashes = summarize_manifest(source).name_hashes;
      for (const uint32_t index :
           source.withdrawn_sample_indexes() | std::views::drop(common_count)) {
        if (index < name_hashes.size()) hashes.push_back(name_hashes[index]);
      }
    }
    std::ranges::sort(hashes);
    hashes.erase(std::ranges::unique(hashes).begin(), hashes.end());
    return hashes;
  };
  std::set<uint64_t> hashes;
  std::ranges::set_difference(list_hashes(record), list_hashes(former),
                              std::inserter(hashes, hashes.end()));
  return hashes;
}

uint64_t MergedHistory::find_last_write(const std::string& key) const {
  return std::find_if(events.rbegin(), events.rend(),
                      [&](const auto& event) { return has_write(event, key); })
      ->sequence();
}

std::vector<uint32_t> MergedHistory::find_withdrawn_names(const proto::BatchRecord& record,
                                                          const proto::BatchRecord& batch) const {
  const std::set<uint64_t> hashes = list_withdrawn_hashes(record);
  const std::vector<uint64_t>& name_hashes = summarize_manifest(batch).name_hashes;
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; !hashes.empty() && index < name_hashes.size(); ++index) {
    if (hashes.contains(name_hashes[index])) indexes.push_back(index);
  }
  return indexes;
}

Status MergedHistory::compare_batches(const proto::BatchRecord& record,
                                      const proto::BatchRecord& other) const {
  if (!comparison) return {};
  const proto::Manifest manifest = load_manifest(record);
  const proto::Manifest earlier = load_manifest(other);
  FIDELIS_TRY(comparison(manifest, earlier));
  std::vector<const proto::Manifest*> other_batches;
  for (const proto::BatchRecord& stored : list_batch_records(values)) {
    if (stored.state() != proto::BATCH_STATE_COMMITTED ||
        stored.attempt_id() == record.attempt_id() || stored.attempt_id() == other.attempt_id())
      continue;
    const auto [entry, is_new] = contig_manifests.try_emplace(stored.attempt_id());
    if (is_new) {
      proto::Manifest loaded = load_manifest(stored);
      entry->second.mutable_contigs()->Swap(loaded.mutable_contigs());
      entry->second.mutable_site_groups()->Swap(loaded.mutable_site_groups());
    }
    other_batches.push_back(&entry->second);
  }
  return compare_contig_names(manifest, earlier, other_batches);
}

void MergedHistory::record_batch(const proto::BatchRecord& record) {
  const std::string key = make_batch_key(record.attempt_id());
  const std::string value = record.SerializeAsString();
  if (values[key] == value) return;
  const uint32_t epoch_number = events.back().epoch_number();
  const auto former_recoveries = events.back().former_recovery_sequences();
  events.pop_back();
  append_paged_writes({{key, value}}, epoch_number, *this);
  *append_event(*this, epoch_number).mutable_former_recovery_sequences() = former_recoveries;
}

MergedHistory merge_histories(std::vector<proto::EventRecord> records, CatalogPosition watermark,
                              uint32_t epoch_number, const std::set<std::string>& history_names,
                              BatchComparison comparison) {
  MergedHistory merged{.comparison = std::move(comparison)};
  EventIndex events;
  for (proto::EventRecord& record : records) {
    if (!record.paged_content().empty()) {
      std::string& content = merged.paged_contents[compute_content_digest(record)];
      content = std::move(*record.mutable_paged_content());
    } else if (const proto::ErasedContent& erased = record.erased_content();
               !erased.name_hashes().empty()) {
      merged.manifest_summaries[erased.digest()] = parse_summary(erased);
    }
    const proto::CatalogEvent& event = record.event();
    for (const proto::BatchRecord& batch : list_committed_writes(event)) {
      merged.manifest_digests[batch.attempt_id()] = batch.manifest().digest();
    }
    const std::string name = make_record_name(event);
    events.emplace(event.sequence(), StoredEvent{event, compute_event_digest(event), name,
                                                 history_names.contains(name)});
  }

  rebuild_renamed_manifests(events, merged);
  const History kept = keep_latest_history(events, watermark, merged);
  // A lost record may be that of the event which ended a recovery.
  const std::vector<uint64_t> former_recoveries =
      merged.losses.empty() ? list_former_recoveries(kept, epoch_number) : std::vector<uint64_t>();
  repair_history(kept, epoch_number, merged);
  merge_other_events(events, kept, epoch_number, merged);
  for (const auto& [sequence, stored] : events) mark_reordered_batches(stored.event, merged);
  append_event(merged, epoch_number)
      .mutable_former_recovery_sequences()
      ->Assign(former_recoveries.begin(), former_recoveries.end());
  return merged;
}

}  // namespace fidelis
