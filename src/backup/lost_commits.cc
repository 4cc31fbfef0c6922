#include "backup/lost_commits.h"

#include <algorithm>
#include <set>
#include <utility>

#include "model/sample_name_hash.h"

namespace fidelis {
namespace {

/// Returns the batch of `backup` of which `entry` is a restored copy, or null. A restore keeps the
/// name and the time of the commit.
const proto::BackupBatch* find_original_batch(const proto::BackupSnapshot& backup,
                                              const proto::BackupSnapshot& catalog,
                                              const proto::BackupBatch& entry) {
  const proto::BackupBatch* original = nullptr;
  for (const proto::BackupBatch& batch : backup.batches()) {
    const proto::BatchRecord& record = batch.record();
    if (record.attempt_id() == entry.record().attempt_id()) return &batch;
    if (record.commit_unix_seconds() != 0 &&
        record.commit_unix_seconds() == entry.record().commit_unix_seconds() &&
        record.batch_name() == entry.record().batch_name() &&
        find_batch(catalog, batch.batch_id()) == nullptr) {
      original = &batch;
    }
  }
  return original;
}

void resolve_batch_id(const proto::BackupSnapshot& backup, proto::BackupSnapshot& catalog,
                      proto::BackupBatch& entry) {
  const uint64_t attempt_id = entry.batch_id();
  if (!entry.has_lost_commit() || find_batch(backup, attempt_id) != nullptr) return;
  const proto::BackupBatch* original = find_original_batch(backup, catalog, entry);
  if (original == nullptr || find_batch(catalog, original->batch_id()) != nullptr) return;
  entry.set_batch_id(original->batch_id());
  entry.set_undo_count(count_undone_withdrawals(*original));
  for (proto::BackupBatch& page : *catalog.mutable_batches()) {
    if (page.source_batch_id() == attempt_id) page.set_source_batch_id(entry.batch_id());
  }
  for (proto::BackupFreeze& freeze : *catalog.mutable_freezes())
    std::ranges::replace(*freeze.mutable_batch_ids(), attempt_id, entry.batch_id());
}

/// Returns `omitted` with the hashes and the long sizes of its withdrawn names.
proto::BackupBatch resolve_names(proto::BackupBatch omitted, const proto::Manifest& manifest) {
  std::set<uint32_t> long_sizes;
  for (const uint32_t index : omitted.record().withdrawn_sample_indexes()) {
    if (std::cmp_greater_equal(index, manifest.sample_names_size())) continue;
    const std::string& name = manifest.sample_names(static_cast<int>(index));
    omitted.add_withdrawn_name_hashes(hash_sample_name(name));
    if (name.size() > kMaxShortNameBytes) long_sizes.insert(name.size());
  }
  omitted.mutable_record()->mutable_long_name_sizes()->Assign(long_sizes.begin(), long_sizes.end());
  return omitted;
}

/// Whether `catalog` has the names and the erased INFO keys of `resolved` in another record.
bool has_withdrawals(const proto::BackupSnapshot& catalog, const proto::BackupBatch& resolved) {
  proto::BackupBatch known;
  known.set_batch_id(resolved.batch_id());
  adopt_erased_keys(catalog, known);
  *known.mutable_record()->mutable_withdrawn_sample_indexes() =
      resolved.record().withdrawn_sample_indexes();
  return find_added_withdrawals(resolved, catalog).empty() && !lacks_erasure(resolved, known);
}

}  // namespace

void resolve_lost_commits(const BackupDirectory& directory, const proto::BackupSnapshot& backup,
                          proto::BackupSnapshot& catalog) {
  for (proto::BackupBatch& stored : *catalog.mutable_batches())
    resolve_batch_id(backup, catalog, stored);
  for (proto::BackupBatch& omitted : *catalog.mutable_omitted_batches()) {
    resolve_batch_id(backup, catalog, omitted);
    const proto::BackupBatch* batch = find_batch(backup, omitted.batch_id());
    if (batch == nullptr || !batch->has_files() ||
        find_batch(catalog, omitted.batch_id()) != nullptr) {
      continue;
    }
    const Result<proto::Manifest> manifest = directory.load_manifest(*batch);
    if (!manifest) continue;
    const proto::BackupBatch resolved = resolve_names(omitted, *manifest);
    if (has_withdrawals(catalog, resolved)) continue;
    for (proto::BackupBatch& page : make_name_pages(resolved)) {
      page.set_omission_sequence(omitted.omission_sequence());
      if (find_batch(catalog, page.batch_id()) == nullptr) *catalog.add_batches() = std::move(page);
    }
  }
}

void adopt_omitted_withdrawals(const proto::BackupSnapshot& catalog, proto::BackupBatch& batch) {
  for (const proto::BackupBatch& omitted : catalog.omitted_batches()) {
    if (omitted.batch_id() == batch.batch_id()) add_erasures(omitted, batch);
  }
}

NameHashes find_unchecked_names(const proto::BackupSnapshot& catalog,
                                const proto::BackupBatch& stored) {
  NameHashes names;
  for (const proto::BackupBatch& page : catalog.batches()) {
    if (page.omission_sequence() != 0 &&
        page.omission_sequence() < stored.record().commit_sequence()) {
      names.insert(page.withdrawn_name_hashes().begin(), page.withdrawn_name_hashes().end());
    }
  }
  return names;
}

}  // namespace fidelis
