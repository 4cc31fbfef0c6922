#include "catalog/omitted_withdrawals.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <span>
#include <unordered_map>
#include <unordered_set>

#include "base/random.h"
#include "catalog/batch_origins.h"
#include "catalog/batch_transitions.h"
#include "catalog/change_merge.h"
#include "catalog/event_history.h"
#include "catalog/lost_events.h"
#include "catalog/name_hash_pages.h"
#include "catalog/omitted_batches.h"
#include "catalog/withdrawal.h"
#include "model/manifest_encoding.h"
#include "model/record_content.h"

namespace fidelis {
namespace {

using Events = std::span<const proto::CatalogEvent>;

/// By the hash of a name: no batch up to that commit sequence has it as a sample.
using ClearedSequences = std::unordered_map<uint64_t, uint64_t>;

/// The absent batch that has a withdrawn name again, or the lost record that may be its commit.
struct NameReuse {
  std::string batch_name;
  uint64_t lost_sequence = 0;
};
/// By the hash of the name.
using NameReuses = std::unordered_map<uint64_t, NameReuse>;

/// A withdrawal covers the batches up to its own, and a repeated one all that precede it.
bool clears_names(const proto::CatalogEvent& event, const proto::BatchRecord& record) {
  return record.repeats_withdrawal() || publishes_manifest(event, record);
}

void raise_cleared_sequences(const CatalogSnapshot& snapshot, Events events,
                             ClearedSequences& sequences) {
  for (const proto::CatalogEvent& event : events) {
    for (const proto::BatchRecord& record : list_batch_writes(event)) {
      const Batch* batch = snapshot.find_batch(record.attempt_id());
      if (batch == nullptr || !clears_names(event, record)) continue;
      for (const uint64_t hash : hash_withdrawn_names(*batch)) {
        if (sequences.contains(hash)) sequences[hash] = event.sequence();
      }
    }
  }
}

/// Returns the last committed record of each batch that is omitted or withdrawn, by attempt ID.
std::map<uint64_t, proto::BatchRecord> list_absent_batches(const CatalogSnapshot& snapshot,
                                                           Events events) {
  std::map<uint64_t, proto::BatchRecord> records;
  for (const proto::CatalogEvent& event : events) {
    for (proto::BatchRecord& record : list_batch_writes(event)) {
      const Batch* batch = snapshot.find_batch(record.attempt_id());
      if (record.state() == proto::BATCH_STATE_COMMITTED &&
          (batch == nullptr || !batch->is_committed())) {
        records[record.attempt_id()] = record;
      }
    }
  }
  return records;
}

/// Returns an empty record if no live node holds the manifest or its summary.
Result<proto::EventRecord> read_commit(RecordReplicas& replicas, Events events,
                                       const proto::BatchRecord& omitted) {
  for (const proto::CatalogEvent& event : events) {
    for (const proto::BatchRecord& record : list_batch_writes(event)) {
      if (record.attempt_id() != omitted.attempt_id() || !publishes_manifest(event, record))
        continue;
      proto::EventRecord commit = FIDELIS_TRY(replicas.read_event(make_record_name(event)));
      if (get_content_rank(commit) != 0) return commit;
    }
  }
  return proto::EventRecord();
}

/// An omitted batch returns with the INFO keys that an earlier decision has kept. Undecided ones
/// return hidden.
Status check_omitted_decisions(EventLog& event_log, const CatalogSnapshot& snapshot, Events events,
                               const proto::WithdrawRequest& request,
                               const ClearedSequences& sequences) {
  for (proto::BatchRecord& omitted : list_omitted_batches(snapshot)) {
    const Batch* tombstone = snapshot.find_batch(make_name_tombstone_id(omitted.attempt_id()));
    if (tombstone == nullptr ||
        find_batch_by_origin(snapshot,
                             get_batch_origin(snapshot, {.record = omitted}).batch_id()) ||
        std::ranges::none_of(hash_withdrawn_names(*tombstone),
                             [&](uint64_t hash) { return sequences.contains(hash); })) {
      continue;
    }
    RecordReplicas replicas = event_log.list_replicas();
    const proto::EventRecord commit = FIDELIS_TRY(read_commit(replicas, events, omitted));
    if (commit.paged_content().empty()) continue;
    const proto::Manifest manifest = FIDELIS_TRY(decompress_manifest(commit.paged_content()));
    if (!list_undecided_info_keys(manifest, omitted).empty()) continue;
    const std::vector kept_keys(request.kept_info_keys().begin(), request.kept_info_keys().end());
    const std::vector<std::string> erased_keys = decide_info_keys(manifest, kept_keys, omitted);
    if (erased_keys.empty()) continue;
    return make_error(
        ErrorCode::kFailedPrecondition,
        "--keep-info would erase the INFO keys [{}] of batch \"{}\", which a recovery "
        "has left out; repeat it once `admin recover-catalog` or `backup restore` "
        "returns that batch, or remove its samples from the list",
        fmt::join(erased_keys, ", "), omitted.batch_name());
  }
  return {};
}

Status check_reused_names(const proto::WithdrawRequest& request, const NameReuses& reuses) {
  for (const std::string& name : request.sample_names()) {
    const auto reuse = reuses.find(hash_sample_name(name));
    if (reuse == reuses.end()) continue;
    if (reuse->second.lost_sequence != 0) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "sample \"{}\" was withdrawn, but the later record of sequence={} is lost, "
                        "and may be a batch that has the name too; pass --allow-reused-names to "
                        "withdraw that one, or remove the name from the list",
                        name, reuse->second.lost_sequence);
    }
    return make_error(
        ErrorCode::kFailedPrecondition,
        "sample \"{}\" was withdrawn, and batch \"{}\", which a recovery or a restore "
        "may return, has the name too; pass --allow-reused-names to withdraw that one",
        name, reuse->second.batch_name);
  }
  return {};
}

/// Only a withdrawal that the backup lacks covers an announced batch: one that follows the
/// announcement, and is not that of a restored batch.
Status check_pending_restores(const CatalogSnapshot& snapshot, Events events,
                              const proto::WithdrawRequest& request,
                              const ClearedSequences& sequences) {
  NameReuses reuses;
  for (const proto::CatalogEvent& event : events) {
    for (const proto::BatchRecord& record : list_batch_writes(event)) {
      if (is_pending_restore(snapshot, record)) {
        for (const uint64_t hash : record.reused_name_hashes()) {
          if (sequences.contains(hash)) reuses[hash].batch_name = record.batch_name();
        }
      }
      const Batch* batch = snapshot.find_batch(record.attempt_id());
      if (reuses.empty() || batch == nullptr || !clears_names(event, record) ||
          snapshot.find_value(make_origin_key(record.attempt_id())) != nullptr) {
        continue;
      }
      for (const uint64_t hash : hash_withdrawn_names(*batch)) reuses.erase(hash);
    }
  }
  return check_reused_names(request, reuses);
}

/// The record of `lost_sequence` may have the commit of a batch with any name.
void add_lost_record(uint64_t lost_sequence, const ClearedSequences& sequences,
                     NameReuses& reuses) {
  for (const auto& [hash, sequence] : sequences) {
    if (sequence < lost_sequence) reuses.try_emplace(hash, "", lost_sequence);
  }
}

void add_absent_samples(const proto::BatchRecord& absent, const proto::ErasedContent& manifest,
                        const ClearedSequences& sequences, NameReuses& reuses) {
  const std::unordered_set withdrawn_indexes(absent.withdrawn_sample_indexes().begin(),
                                             absent.withdrawn_sample_indexes().end());
  for (int index = 0; index < manifest.name_hashes_size(); ++index) {
    const auto cleared = sequences.find(manifest.name_hashes(index));
    if (cleared != sequences.end() && cleared->second < absent.commit_sequence() &&
        !withdrawn_indexes.contains(index)) {
      reuses.try_emplace(cleared->first, absent.batch_name(), 0);
    }
  }
}

/// `sequences` is not empty.
Result<NameReuses> find_name_reuses(EventLog& event_log, const CatalogSnapshot& snapshot,
                                    Events events, const ClearedSequences& sequences) {
  const uint64_t least_sequence = std::ranges::min(sequences | std::views::values);
  NameReuses reuses;
  std::optional<RecordReplicas> replicas;
  for (const auto& [attempt_id, absent] : list_absent_batches(snapshot, events)) {
    if (absent.commit_sequence() <= least_sequence) continue;
    if (!replicas) replicas.emplace(event_log.list_replicas());
    const proto::ErasedContent manifest =
        FIDELIS_TRY(summarize_commit(FIDELIS_TRY(read_commit(*replicas, events, absent))));
    manifest.name_hashes().empty() ? add_lost_record(absent.commit_sequence(), sequences, reuses)
                                   : add_absent_samples(absent, manifest, sequences, reuses);
  }
  for (const uint64_t lost_sequence : list_lost_sequences(events))
    add_lost_record(lost_sequence, sequences, reuses);
  return reuses;
}

/// A recovery applies the page to every earlier batch, so none of `current` may have its names.
Status check_later_batches(const CatalogSnapshot& current, uint64_t checked_sequence,
                           const ClearedSequences& sequences) {
  for (const Batch* batch : current.list_committed_batches()) {
    if (batch->record.commit_sequence() <= checked_sequence) continue;
    for (const std::string& name : batch->manifest->sample_names()) {
      if (!sequences.contains(hash_sample_name(name))) continue;
      return make_error(ErrorCode::kFailedPrecondition,
                        "batch \"{}\" with sample \"{}\" was committed after this withdrawal "
                        "began, and is kept",
                        batch->record.batch_name(), name);
    }
  }
  return {};
}

Status append_repeated_withdrawal(Catalog& catalog, EventLog& event_log, uint64_t checked_sequence,
                                  const ClearedSequences& sequences) {
  proto::BatchRecord names;
  names.set_attempt_id(generate_random_id());
  names.set_batch_name("(absent)");
  names.set_state(proto::BATCH_STATE_ABORTED);
  for (const auto& [hash, sequence] : sequences) names.add_withdrawn_name_hashes(hash);
  std::vector<proto::BatchRecord> pages = take_name_hash_pages(names);
  pages.push_back(std::move(names));
  for (proto::BatchRecord& page : pages) {
    page.set_repeats_withdrawal(true);
    FIDELIS_TRY(retry_transaction(catalog, [&](const CatalogSnapshot& current) -> Status {
      if (current.find_batch(page.attempt_id()) != nullptr) return {};
      FIDELIS_TRY(check_later_batches(current, checked_sequence, sequences));
      Transaction creation;
      add_record_change({}, page, creation);
      FIDELIS_TRY(event_log.append_event(current, std::move(creation)));
      return {};
    }));
  }
  return {};
}

}  // namespace

bool is_pending_restore(const CatalogSnapshot& snapshot, const proto::BatchRecord& record) {
  if (!record.announces_restore()) return false;
  const uint64_t batch_id = get_batch_origin(snapshot, {.record = record}).source_batch_id();
  return find_batch_by_origin(snapshot, batch_id) == nullptr;
}

Result<proto::ErasedContent> read_manifest_summary(EventLog& event_log,
                                                   const CatalogSnapshot& snapshot,
                                                   const proto::BatchRecord& absent) {
  RecordReplicas replicas = event_log.list_replicas();
  return summarize_commit(FIDELIS_TRY(read_commit(replicas, list_events(snapshot), absent)));
}

Result<std::unordered_set<uint64_t>> find_reused_hashes(
    EventLog& event_log, const CatalogSnapshot& snapshot,
    const std::unordered_set<uint64_t>& hashes) {
  std::unordered_set<uint64_t> reused_hashes;
  if (hashes.empty()) return reused_hashes;
  ClearedSequences sequences;
  for (const uint64_t hash : hashes) sequences[hash] = 0;
  const std::vector<proto::CatalogEvent> events = list_events(snapshot);
  raise_cleared_sequences(snapshot, events, sequences);
  const NameReuses reuses = FIDELIS_TRY(find_name_reuses(event_log, snapshot, events, sequences));
  for (const auto& [hash, reuse] : reuses) reused_hashes.insert(hash);
  return reused_hashes;
}

int64_t find_last_absent_commit_time(const CatalogSnapshot& snapshot) {
  if (!list_lost_sequences(list_events(snapshot)).empty()) return INT64_MAX;
  int64_t unix_seconds = -1;
  for (const proto::BatchRecord& omitted : list_omitted_batches(snapshot)) {
    if (!find_batch_by_origin(snapshot, get_batch_origin(snapshot, {.record = omitted}).batch_id()))
      unix_seconds = std::max(unix_seconds, omitted.commit_unix_seconds());
  }
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    if (batch->record.state() == proto::BATCH_STATE_WITHDRAWN)
      unix_seconds = std::max(unix_seconds, batch->record.commit_unix_seconds());
  }
  return unix_seconds;
}

Status withdraw_omitted_samples(Catalog& catalog, EventLog& event_log,
                                const CatalogSnapshot& snapshot,
                                const proto::WithdrawRequest& request,
                                const proto::WithdrawResponse& response) {
  if (response.former_name_indexes().empty()) return {};
  ClearedSequences sequences;
  for (const uint32_t index : response.former_name_indexes()) {
    sequences[hash_sample_name(request.sample_names(static_cast<int>(index)))] = 0;
  }
  const std::vector<proto::CatalogEvent> events = list_events(snapshot);
  if (request.decides_info_keys())
    FIDELIS_TRY(check_omitted_decisions(event_log, snapshot, events, request, sequences));
  raise_cleared_sequences(snapshot, events, sequences);
  if (!request.allows_reused_names()) {
    FIDELIS_TRY(check_reused_names(
        request, FIDELIS_TRY(find_name_reuses(event_log, snapshot, events, sequences))));
    return check_pending_restores(snapshot, events, request, sequences);
  }
  if (request.is_dry_run()) return {};
  uint64_t absent_sequence = 0;
  for (const auto& [attempt_id, absent] : list_absent_batches(snapshot, events))
    absent_sequence = std::max(absent_sequence, absent.commit_sequence());
  for (const uint64_t lost_sequence : list_lost_sequences(events))
    absent_sequence = std::max(absent_sequence, lost_sequence + 1);
  // Nothing names the samples of a lost commit, or of the batches that a restore has not added.
  for (const proto::CatalogEvent& event : events) {
    const bool is_restore = std::ranges::any_of(list_batch_writes(event), [&](const auto& record) {
      return has_write(event, make_origin_key(record.attempt_id()));
    });
    if (is_restore) {
      absent_sequence = std::max(absent_sequence, event.sequence() + 1);
    }
  }
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    if (batch->is_removed())
      absent_sequence = std::max(absent_sequence, batch->record.commit_sequence());
  }
  std::erase_if(sequences, [&](const auto& entry) { return entry.second >= absent_sequence; });
  if (sequences.empty()) return {};
  return append_repeated_withdrawal(catalog, event_log, snapshot.get_last_sequence(), sequences);
}

Status check_omitted_batch_name(const CatalogSnapshot& snapshot, const std::string& batch_name) {
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    if (batch->record.batch_name() != batch_name || !is_pending_restore(snapshot, batch->record))
      continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "batch \"{}\" was withdrawn, but a backup has another batch of that name, "
                      "which is not restored yet; repeat this withdrawal once `backup restore` has "
                      "added it",
                      batch_name);
  }
  // Of the latest commit and of the latest withdrawal of a withdrawn batch with that name.
  uint64_t commit_sequence = 0;
  uint64_t withdrawal_sequence = 0;
  const std::vector<proto::CatalogEvent> events = list_events(snapshot);
  const std::vector<uint64_t> lost_sequences = list_lost_sequences(events);
  const uint64_t lost_sequence = lost_sequences.empty() ? 0 : lost_sequences.back();
  for (const proto::CatalogEvent& event : events) {
    for (const proto::BatchRecord& record : list_batch_writes(event)) {
      if (record.batch_name() != batch_name || snapshot.find_batch(record.attempt_id()) == nullptr)
        continue;
      if (publishes_manifest(event, record)) commit_sequence = event.sequence();
      if (record.state() == proto::BATCH_STATE_WITHDRAWN) withdrawal_sequence = event.sequence();
    }
  }
  const bool is_omitted =
      std::ranges::any_of(list_omitted_batches(snapshot), [&](const proto::BatchRecord& omitted) {
        return omitted.batch_name() == batch_name && omitted.commit_sequence() > commit_sequence;
      });
  if (!is_omitted && lost_sequence <= withdrawal_sequence) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "batch \"{}\" was withdrawn, but a recovery has {}; repeat this withdrawal "
                    "once `admin recover-catalog` or `backup restore` returns such a batch",
                    batch_name,
                    is_omitted ? "left out another batch of that name"
                               : fmt::format("lost the later record of sequence={}, which may be "
                                             "another batch of that name",
                                             lost_sequence));
}

}  // namespace fidelis
