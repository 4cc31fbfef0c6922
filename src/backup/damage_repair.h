#pragma once

#include "backup/backup_restoration.h"

namespace fidelis {

/// Writes the cluster's lost chunks again, from only their files, and waits until maintenance has
/// made their stripes readable. Each has the digest in its stripe's record: a tile gets the
/// erasures that have followed the backup first. The report's failures name what is still lost.
/// Errors: kPermissionDenied; those of the snapshot file and the coordinators.
Result<BackupReport> restore_lost_chunks(Session& session, const RestoreOptions& options);

}  // namespace fidelis
