#include "catalog/returned_batches.h"

#include <algorithm>
#include <unordered_set>

#include "catalog/catalog_keys.h"
#include "catalog/catalog_snapshot.h"
#include "catalog/change_merge.h"
#include "catalog/event_history.h"

namespace fidelis {
namespace {

std::vector<uint64_t> list_remaining_names(const proto::BatchRecord& record,
                                           const ManifestSummary& manifest) {
  const std::unordered_set withdrawn_indexes(record.withdrawn_sample_indexes().begin(),
                                             record.withdrawn_sample_indexes().end());
  std::vector<uint64_t> hashes;
  for (uint32_t index = 0; index < manifest.name_hashes.size(); ++index) {
    if (!withdrawn_indexes.contains(index)) hashes.push_back(manifest.name_hashes[index]);
  }
  return hashes;
}

/// Returns `record` with the withdrawals of its commit. Only a merge commits a batch with any.
proto::BatchRecord revert_to_commit(proto::BatchRecord record, const MergedHistory& merged) {
  record.clear_withdrawn_sample_indexes();
  record.clear_carrierless_sites();
  const uint64_t event_index = record.commit_sequence() - 1;
  if (event_index >= merged.events.size()) return record;
  for (const proto::CatalogWrite& write : merged.events[event_index].writes()) {
    if (write.key() == make_batch_key(record.attempt_id())) record.ParseFromString(write.value());
  }
  return record;
}

/// The batch names and sample names of some batches.
class TakenNames {
 public:
  /// A batch never had the samples that are withdrawn in `record`, that of its commit.
  void add_batch(const proto::BatchRecord& record, const ManifestSummary& manifest) {
    batch_names_.insert(record.batch_name());
    for (const uint64_t hash : list_remaining_names(record, manifest)) name_hashes_.insert(hash);
  }

  /// Ignores the withdrawn samples of `record`, whose names a later batch may reuse.
  bool overlaps_batch(const proto::BatchRecord& record, const ManifestSummary& manifest) const {
    return batch_names_.contains(record.batch_name()) ||
           std::ranges::any_of(list_remaining_names(record, manifest),
                               [&](uint64_t hash) { return name_hashes_.contains(hash); });
  }

 private:
  std::unordered_set<std::string> batch_names_;
  std::unordered_set<uint64_t> name_hashes_;
};

}  // namespace

std::vector<proto::BatchRecord> remove_superseded_batches(MergedHistory& merged) {
  std::vector<proto::BatchRecord> records = list_batch_records(merged.values);
  std::ranges::reverse(records);
  std::vector<const proto::BatchRecord*> later_records;
  TakenNames committed_names;
  TakenNames withdrawn_names;
  std::vector<proto::BatchRecord> superseded;
  for (const proto::BatchRecord& record : records) {
    const ManifestSummary& manifest = merged.summarize_manifest(record);
    if (record.state() == proto::BATCH_STATE_WITHDRAWN && !merged.is_imported_withdrawal(record)) {
      withdrawn_names.add_batch(record, manifest);
    }
    if (record.state() != proto::BATCH_STATE_COMMITTED) continue;
    const bool was_absent = merged.former_absent_sequences.contains(record.commit_sequence());
    const auto has_conflict = [&](const proto::BatchRecord* later) {
      return !merged.compare_batches(record, *later);
    };
    if (was_absent && withdrawn_names.overlaps_batch(record, manifest)) {
      merged.warnings.push_back(fmt::format(
          R"(batch "{}" with attempt_id={:016x} is left out, because a batch that replaced it has )"
          "been withdrawn",
          record.batch_name(), record.attempt_id()));
      if (const auto tombstone = make_name_tombstone(record, merged)) {
        superseded.insert(superseded.begin(), *tombstone);
      }
    } else if (!manifest.name_hashes.empty() &&
               (committed_names.overlaps_batch(record, manifest) ||
                (was_absent && std::ranges::any_of(later_records, has_conflict)))) {
      superseded.insert(superseded.begin(), record);
    } else {
      committed_names.add_batch(revert_to_commit(record, merged), manifest);
      if (!was_absent) later_records.push_back(&record);
      continue;
    }
    merged.values.erase(make_batch_key(record.attempt_id()));
    merged.absent_sequences.insert(record.commit_sequence());
  }
  return superseded;
}

std::vector<proto::BatchRecord> apply_repeated_withdrawals(const MergedHistory& merged) {
  const std::vector<proto::BatchRecord> records = list_batch_records(merged.values);
  std::vector<std::pair<uint64_t, proto::BatchRecord>> pages;
  for (const proto::CatalogEvent& event : merged.events) {
    // The merge of another history's page has applied it by the withdrawal counts.
    if (!event.merged_record_names().empty()) continue;
    for (proto::BatchRecord& record : list_batch_writes(event)) {
      if (record.repeats_withdrawal()) pages.emplace_back(event.sequence(), std::move(record));
    }
  }
  std::vector<proto::BatchRecord> changed_records;
  for (proto::BatchRecord record : records) {
    if (record.state() != proto::BATCH_STATE_COMMITTED) continue;
    std::unordered_set withdrawn_indexes(record.withdrawn_sample_indexes().begin(),
                                         record.withdrawn_sample_indexes().end());
    const int former_count = record.withdrawn_sample_indexes_size();
    for (const auto& [sequence, page] : pages) {
      if (sequence < record.commit_sequence()) continue;
      for (const uint32_t index : merged.find_withdrawn_names(page, record)) {
        if (withdrawn_indexes.insert(index).second) record.add_withdrawn_sample_indexes(index);
      }
    }
    if (record.withdrawn_sample_indexes_size() != former_count) changed_records.push_back(record);
  }
  return changed_records;
}

EventValues exclude_absent_batches(const MergedHistory& merged) {
  const std::vector<proto::BatchRecord> records = list_batch_records(merged.values);
  // By sequence. A freeze can outlast the record of its own event in a later write.
  std::multimap<uint64_t, std::pair<std::string, proto::FreezeRecord>> freezes;
  for (const auto& [key, value] : merged.values) {
    if (proto::FreezeRecord freeze; key.starts_with(kFreezePrefix) && freeze.ParseFromString(value))
      freezes.emplace(freeze.sequence(), std::pair(key, freeze));
  }
  std::vector<const proto::BatchRecord*> absent_records;
  EventValues writes;
  for (const proto::CatalogEvent& event : merged.events) {
    if (ends_recovery(event)) {
      absent_records.clear();
      for (const proto::BatchRecord& record : records) {
        if (std::ranges::count(event.absent_sequences(), record.commit_sequence()) != 0) {
          absent_records.push_back(&record);
        }
      }
    }
    for (auto [entry, end] = freezes.equal_range(event.sequence()); entry != end; ++entry) {
      auto& [key, freeze] = entry->second;
      for (const proto::BatchRecord* record : absent_records) {
        if (!is_in_freeze(*record, freeze)) continue;
        freeze.add_excluded_attempt_ids(record->attempt_id());
        writes[key] = freeze.SerializeAsString();
      }
    }
  }
  return writes;
}

}  // namespace fidelis
