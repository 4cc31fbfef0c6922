#pragma once

#include "executor/session.h"
#include "proto/backup.pb.h"

namespace fidelis {

/// Returns the cluster's published batches and withdrawals. Needs the admin role.
Result<proto::BackupSnapshot> export_catalog(Session& session, bool includes_annotation);

/// The same with the annotation and the freezes, which also list the members that only `backup`
/// still has. Errors: kFailedPrecondition for a recovery between two pages.
Result<proto::BackupSnapshot> export_whole_catalog(Session& session,
                                                   const proto::BackupSnapshot& backup);

}  // namespace fidelis
