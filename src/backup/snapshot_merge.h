#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <unordered_set>
#include <vector>

#include "base/result.h"
#include "proto/backup.pb.h"
#include "proto/manifest.pb.h"

/// What a backup keeps when the catalog changes, and which withdrawals apply to it; no I/O.
namespace fidelis {

using NameHashes = std::unordered_set<uint64_t>;

inline bool is_committed(const proto::BackupBatch& batch) {
  return batch.record().state() == proto::BATCH_STATE_COMMITTED;
}
inline bool is_omitted(const proto::BackupBatch& batch) {
  return batch.divergence() == proto::DIVERGENCE_OMITTED;
}
/// Whether runs copy the cluster's chunks of the batch. They only keep the files of another.
inline bool follows_cluster(const proto::BackupBatch& batch) {
  return is_committed(batch) && batch.divergence() == proto::DIVERGENCE_NONE;
}

/// Whether the latest cluster that had either batch had both.
inline bool were_in_one_store(const proto::BackupBatch& batch, const proto::BackupBatch& other) {
  return (follows_cluster(batch) && follows_cluster(other)) ||
         (is_omitted(batch) && is_omitted(other) && batch.omission_run_number() != 0 &&
          batch.omission_run_number() == other.omission_run_number());
}

/// Returns the ID of the batch from which the names of `batch` were withdrawn.
inline uint64_t get_source_batch_id(const proto::BackupBatch& batch) {
  return batch.source_batch_id() != 0 ? batch.source_batch_id() : batch.batch_id();
}

/// Returns how many restores have undone a withdrawal of `batch`.
inline uint32_t count_undone_withdrawals(const proto::BackupBatch& batch) {
  return std::max<uint32_t>(batch.undo_count(), batch.was_withdrawn() ? 1 : 0);
}

/// Returns null for an unknown `batch_id`.
const proto::BackupBatch* find_batch(const proto::BackupSnapshot& snapshot, uint64_t batch_id);

/// Returns `batch "NAME"`, with the ID if another batch with files has that name.
std::string describe_batch(const proto::BackupSnapshot& snapshot, const proto::BackupBatch& batch);

/// Returns the only one of `candidates` with that name, or with that ID in hexadecimal.
/// Errors: kNotFound; kInvalidArgument for an ambiguous name.
Result<const proto::BackupBatch*> select_batch(
    std::span<const proto::BackupBatch* const> candidates, const std::string& name);

/// Whether the committed `current` lacks a withdrawn sample or an erased INFO key of `previous`.
bool lacks_erasure(const proto::BackupBatch& previous, const proto::BackupBatch& current);

/// Adds the withdrawn sample indexes and the erased INFO keys of `source` to `batch`.
void add_erasures(const proto::BackupBatch& source, proto::BackupBatch& batch);

/// Returns records that hold only the withdrawn names and the erased INFO keys of `batch`. Their
/// IDs follow from their content, and differ from that of `batch`, so it can still be restored.
std::vector<proto::BackupBatch> make_name_pages(const proto::BackupBatch& batch);

/// Returns the files of `previous`, with erasure counts that refer to the lists of `current`.
proto::BatchFiles rebase_files(const proto::BackupBatch& previous,
                               const proto::BackupBatch& current);

/// Returns `catalog` with the files of `previous`, and with every batch, withdrawal, freeze and
/// annotation of `previous` that it has lost. It keeps the time of `previous` while it has lost a
/// batch with files or a withdrawal, since it may have lost later withdrawals too.
proto::BackupSnapshot merge_catalog(const proto::BackupSnapshot& previous,
                                    const proto::BackupSnapshot& catalog);

/// Moves the omitted batches, which earlier releases listed last, before those committed later.
void reorder_omitted_batches(proto::BackupSnapshot& snapshot);

/// Drops the files of `merged`, a withdrawn or omitted batch of merge_catalog(`snapshot`, ...).
void prune_batch(const proto::BackupBatch& merged, proto::BackupSnapshot& snapshot);

/// Returns the names of the withdrawals in `snapshot` that `reference` lacks. A name that both
/// have withdrawn from one batch may have been reused by another, so it is not among them.
NameHashes find_added_withdrawals(const proto::BackupSnapshot& snapshot,
                                  const proto::BackupSnapshot& reference);
/// The same for one batch. An adopted name counts only if no batch of `reference` has withdrawn it.
NameHashes find_added_withdrawals(const proto::BackupBatch& batch,
                                  const proto::BackupSnapshot& reference);

/// Clears batch.unresolved_name_hashes, and returns them.
NameHashes take_unresolved_names(proto::BackupBatch& batch);

/// Adds the INFO keys that `snapshot` has erased from `batch`, and returns their count.
size_t adopt_erased_keys(const proto::BackupSnapshot& snapshot, proto::BackupBatch& batch);

/// Withdraws the remaining samples of `batch` that have one of `names`, and returns their count.
size_t withdraw_names(const NameHashes& names, const proto::Manifest& manifest,
                      proto::BackupBatch& batch);

/// Sets the fields of `request` by which `catalog` recognizes `batch` of `backup` as one that it
/// has omitted. `is_same_deployment` counts only where the backup does not show that.
void describe_former_commit(const proto::BackupBatch& batch, const proto::BackupSnapshot& backup,
                            const proto::BackupSnapshot& catalog,
                            std::optional<bool> is_same_deployment,
                            proto::CommitImportRequest& request);

}  // namespace fidelis
