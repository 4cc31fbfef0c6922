#pragma once

#include <memory>
#include <string>

#include "coordinator/planning/matrix_index.h"
#include "proto/snapshot_check.pb.h"

namespace fidelis {

/// `set` is the result of MatrixIndex::get_batch_set().
proto::QuerySnapshot make_query_snapshot(const MatrixIndex& index, const BatchSet& set);

/// Returns the batches of `query_snapshot` with their current withdrawals, or for an empty message
/// the current batches. The result is valid while `index` exists.
/// Errors: kConflict as in proto::QuerySnapshot; kNotFound for the freeze.
Result<std::shared_ptr<const BatchSet>> get_query_batches(
    const MatrixIndex& index, const std::string& freeze_name,
    const proto::QuerySnapshot& query_snapshot);

}  // namespace fidelis
