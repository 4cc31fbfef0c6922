#pragma once

#include <map>
#include <vector>

#include "backup/backup_directory.h"

namespace fidelis {

/// Moves each omitted batch that conflicts with a later one of `candidates`, which the cluster had
/// for longer, to the end. Both lists are in the snapshot's order, and `candidates` includes
/// `batches`. The conflict then leaves out that batch, and not its replacement.
/// Returns the replacement of each moved batch, by batch ID.
std::map<uint64_t, const proto::BackupBatch*> postpone_replaced_batches(
    const BackupDirectory& directory, const std::vector<const proto::BackupBatch*>& candidates,
    std::vector<const proto::BackupBatch*>& batches);

}  // namespace fidelis
