#pragma once

#include "coordinator/planning/matrix_index.h"
#include "proto/snapshot_check.pb.h"

namespace fidelis {

/// Errors: kConflict, with a message for the user, when a withdrawal has changed what the scan of
/// `request` returns; kInvalidArgument for sample runs.
Status check_snapshot(const MatrixIndex& index, const proto::CheckSnapshotRequest& request);

}  // namespace fidelis
