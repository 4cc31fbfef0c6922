#include "backup/replaced_batches.h"

#include <algorithm>

#include "backup/snapshot_merge.h"
#include "catalog/batch_compatibility.h"
#include "model/sample_name_hash.h"

namespace fidelis {
namespace {

struct LoadedBatch {
  /// Its `attempt_id` is the batch ID.
  proto::Manifest manifest;
  ChunkList chunks;
  /// Of the samples that are not withdrawn.
  NameHashes sample_hashes;
};

Result<LoadedBatch> load_batch(const BackupDirectory& directory, const proto::BackupBatch& batch) {
  LoadedBatch loaded;
  loaded.manifest = FIDELIS_TRY(directory.load_manifest(batch));
  loaded.manifest.set_attempt_id(batch.batch_id());
  if (Result<ChunkList> chunks = directory.load_chunk_list(batch))
    loaded.chunks = chunks.take_value();
  for (const std::string& name : loaded.manifest.sample_names())
    loaded.sample_hashes.insert(hash_sample_name(name));
  for (const uint64_t hash : batch.withdrawn_name_hashes()) loaded.sample_hashes.erase(hash);
  return loaded;
}

/// Compares names, definitions and REF. A committed `later_batch` with an unreadable manifest may
/// have any sample.
bool has_conflict(const BackupDirectory& directory, const proto::BackupBatch& omitted_batch,
                  const proto::BackupBatch& later_batch) {
  // A restore gives a withdrawn batch a later position, and keeps its time.
  if (!is_committed(later_batch) &&
      later_batch.record().commit_unix_seconds() < omitted_batch.record().commit_unix_seconds()) {
    return false;
  }
  if (omitted_batch.record().batch_name() == later_batch.record().batch_name()) return true;
  // A replacement has outlived the batch that it replaces.
  if (is_omitted(later_batch) &&
      later_batch.omission_run_number() <= omitted_batch.omission_run_number()) {
    return false;
  }
  const Result<LoadedBatch> omitted = load_batch(directory, omitted_batch);
  const Result<LoadedBatch> later = load_batch(directory, later_batch);
  if (!omitted || !later) return omitted && is_committed(later_batch);
  const auto load_sites = [&](uint64_t batch_id, uint32_t site_group_index) -> Result<Buffer> {
    const BackupChunk* chunk = find_chunk(
        (batch_id == omitted_batch.batch_id() ? omitted : later)->chunks,
        {.site_group_index = site_group_index, .column_index = BackupChunk::kSiteColumn});
    if (chunk == nullptr)
      return make_error(ErrorCode::kNotFound, "the backup lacks site_group_index={}",
                        site_group_index);
    return directory.get_chunk_file(batch_id, *chunk).load_content();
  };
  return std::ranges::any_of(
             later->sample_hashes,
             [&](uint64_t hash) { return omitted->sample_hashes.contains(hash); }) ||
         !compare_contig_names(later->manifest, omitted->manifest) ||
         compare_stored_batches(later->manifest, omitted->manifest, load_sites)
             .has_code(ErrorCode::kFailedPrecondition);
}

}  // namespace

void mark_replaced_batches(const BackupDirectory& directory, const proto::BackupSnapshot& merged,
                           const proto::BackupBatch& pruned_batch,
                           proto::BackupSnapshot& snapshot) {
  for (const proto::BackupBatch& batch : merged.batches()) {
    if (&batch == &pruned_batch) break;
    const auto stored = std::ranges::find(*snapshot.mutable_batches(), batch.batch_id(),
                                          &proto::BackupBatch::batch_id);
    if (is_omitted(batch) && stored != snapshot.batches().end() &&
        has_conflict(directory, batch, pruned_batch))
      stored->set_deleted_replacement_name(pruned_batch.record().batch_name());
  }
}

Status mark_batches_replaced_in_cluster(Session& session, const BackupDirectory& directory,
                                        proto::BackupSnapshot& snapshot) {
  for (const proto::BackupBatch& withdrawn : snapshot.batches()) {
    const proto::BatchRecord& record = withdrawn.record();
    if (record.state() != proto::BATCH_STATE_WITHDRAWN || withdrawn.has_files() ||
        withdrawn.source_batch_id() != 0)
      continue;
    std::optional<proto::ExportManifestResponse> names;
    for (proto::BackupBatch& batch : *snapshot.mutable_batches()) {
      // A catalog that returns to an old copy uses its sequences again, so they only break a tie.
      const bool is_later =
          batch.record().commit_unix_seconds() == record.commit_unix_seconds()
              ? batch.sequence_origin() == proto::SEQUENCE_ORIGIN_SAME_HISTORY &&
                    batch.record().commit_sequence() > record.commit_sequence()
              : batch.record().commit_unix_seconds() > record.commit_unix_seconds();
      // A restored batch keeps the time of its ingest, so `is_later` misses that one.
      const bool has_outlived = withdrawn.first_run_number() != 0 &&
                                withdrawn.first_run_number() < batch.omission_run_number();
      if (!is_omitted(batch) || is_later || has_outlived ||
          !batch.deleted_replacement_name().empty())
        continue;
      if (!names) {
        proto::ExportManifestRequest request;
        request.set_attempt_id(record.attempt_id());
        request.set_is_withdrawn(true);
        auto response = session.call_coordinator<proto::ExportManifestResponse>(request);
        if (response.has_code(ErrorCode::kNotFound)) break;
        names = FIDELIS_TRY(std::move(response));
      }
      if (names->name_hashes().empty()) {
        // It may have had any sample.
        batch.set_deleted_replacement_name(record.batch_name());
        continue;
      }
      // No restore serves a batch with an unreadable manifest.
      const Result<LoadedBatch> omitted = load_batch(directory, batch);
      if (omitted && std::ranges::any_of(names->name_hashes(), [&](uint64_t hash) {
            return omitted->sample_hashes.contains(hash);
          }))
        batch.set_deleted_replacement_name(record.batch_name());
    }
  }
  return {};
}

std::map<uint64_t, const proto::BackupBatch*> postpone_replaced_batches(
    const BackupDirectory& directory, const std::vector<const proto::BackupBatch*>& candidates,
    std::vector<const proto::BackupBatch*>& batches) {
  std::vector<const proto::BackupBatch*> replaced_batches;
  std::map<uint64_t, const proto::BackupBatch*> replacements;
  for (auto batch = batches.begin(); batch != batches.end(); ++batch) {
    if (!is_omitted(**batch)) continue;
    const auto replacement = std::find_if(
        std::ranges::find(candidates, *batch) + 1, candidates.end(),
        [&](const proto::BackupBatch* later) { return has_conflict(directory, **batch, *later); });
    if (replacement == candidates.end()) continue;
    replaced_batches.push_back(*batch);
    replacements[(*batch)->batch_id()] = *replacement;
  }
  for (const proto::BackupBatch* batch : replaced_batches) {
    std::erase(batches, batch);
    batches.push_back(batch);
  }
  return replacements;
}

}  // namespace fidelis
