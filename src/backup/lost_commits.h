#pragma once

#include "backup/backup_directory.h"
#include "backup/snapshot_merge.h"

/// The record of a commit has the batch's sample names, and the batch ID of a restored batch. A
/// catalog that has lost it still has the later withdrawals, and only a backup can resolve them.
namespace fidelis {

/// Gives the batches of `catalog` whose commit is lost their IDs in `backup`, and adds the pages of
/// withdrawn names for `catalog.omitted_batches`. Skips the names of an unreadable manifest.
void resolve_lost_commits(const BackupDirectory& directory, const proto::BackupSnapshot& backup,
                          proto::BackupSnapshot& catalog);

/// Adds the withdrawals and erased INFO keys of `catalog.omitted_batches` to `batch`. Needs no
/// manifest.
void adopt_omitted_withdrawals(const proto::BackupSnapshot& catalog, proto::BackupBatch& batch);

/// Returns the resolved names that `catalog` had already lost at the commit of its batch `stored`,
/// so that the ingest could not refuse them.
NameHashes find_unchecked_names(const proto::BackupSnapshot& catalog,
                                const proto::BackupBatch& stored);

}  // namespace fidelis
