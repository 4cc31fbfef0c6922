#pragma once

#include <map>
#include <vector>

#include "backup/backup_directory.h"
#include "executor/session.h"

namespace fidelis {

/// Sets `deleted_replacement_name` in the omitted batches of `snapshot` that conflict with the
/// later `pruned_batch`, whose files must still exist. That is an element of `merged`, which is
/// from merge_catalog() of `snapshot`.
void mark_replaced_batches(const BackupDirectory& directory, const proto::BackupSnapshot& merged,
                           const proto::BackupBatch& pruned_batch, proto::BackupSnapshot& snapshot);

/// The same for each withdrawn batch without files. It compares the hashes of the sample names,
/// which only the cluster has. If those are lost, the batch may have replaced any earlier one.
/// Errors: those of Session::call_coordinator().
Status mark_batches_replaced_in_cluster(Session& session, const BackupDirectory& directory,
                                        proto::BackupSnapshot& snapshot);

/// Moves each omitted batch that conflicts with a later one of `candidates`, which the cluster had
/// for longer, to the end. Both lists are in the snapshot's order, and `candidates` includes
/// `batches`. The conflict then leaves out that batch, and not its replacement.
/// Returns the replacement of each moved batch, by batch ID.
std::map<uint64_t, const proto::BackupBatch*> postpone_replaced_batches(
    const BackupDirectory& directory, const std::vector<const proto::BackupBatch*>& candidates,
    std::vector<const proto::BackupBatch*>& batches);

}  // namespace fidelis
