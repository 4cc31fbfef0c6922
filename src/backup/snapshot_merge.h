#pragma once

#include <span>
#include <string>
#include <unordered_set>

#include "base/result.h"
#include "proto/backup.pb.h"
#include "proto/manifest.pb.h"

/// What a backup keeps when the catalog changes, and which withdrawals apply to it; no I/O.
namespace fidelis {

using NameHashes = std::unordered_set<uint64_t>;

inline bool is_committed(const proto::BackupBatch& batch) {
  return batch.record().state() == proto::BATCH_STATE_COMMITTED;
}
/// Whether runs copy the cluster's chunks of the batch. They only keep the files of another.
inline bool follows_cluster(const proto::BackupBatch& batch) {
  return is_committed(batch) && batch.divergence() == proto::DIVERGENCE_NONE;
}

/// Returns the ID of the batch from which the names of `batch` were withdrawn.
inline uint64_t get_source_batch_id(const proto::BackupBatch& batch) {
  return batch.source_batch_id() != 0 ? batch.source_batch_id() : batch.batch_id();
}

/// Returns null for an unknown `batch_id`.
const proto::BackupBatch* find_batch(const proto::BackupSnapshot& snapshot, uint64_t batch_id);

/// Returns `batch "NAME"`, with the ID if another batch with files has that name.
std::string describe_batch(const proto::BackupSnapshot& snapshot, const proto::BackupBatch& batch);

/// Returns the only one of `candidates` with that name, or with that ID in hexadecimal.
/// Errors: kNotFound; kInvalidArgument for an ambiguous name.
Result<const proto::BackupBatch*> select_batch(
    std::span<const proto::BackupBatch* const> candidates, const std::string& name);

/// Returns `catalog` with the files of `previous`, and with every batch, withdrawal, freeze and
/// annotation of `previous` that it has lost.
proto::BackupSnapshot merge_catalog(const proto::BackupSnapshot& previous,
                                    proto::BackupSnapshot catalog);

/// Drops the files of `merged`, a withdrawn or omitted batch of merge_catalog(`snapshot`, ...).
void prune_batch(const proto::BackupBatch& merged, proto::BackupSnapshot& snapshot);

/// Returns the names of the withdrawals in `snapshot` that `reference` lacks. A name that both
/// have withdrawn from one batch may have been reused by another, so it is not among them.
NameHashes find_added_withdrawals(const proto::BackupSnapshot& snapshot,
                                  const proto::BackupSnapshot& reference);

/// Withdraws the remaining samples of `batch` that have one of `names`, and returns their count.
size_t withdraw_names(const NameHashes& names, const proto::Manifest& manifest,
                      proto::BackupBatch& batch);

}  // namespace fidelis
