#pragma once

#include "base/digest.h"
#include "coordinator/planning/matrix_index.h"
#include "proto/site_density.pb.h"

namespace fidelis {

/// Leaves out the parts of a BatchRecord that do not affect a scan's result.
Digest compute_content_digest(const BatchSet& set);

/// Stores the density of `set` in its new `freeze`, unless it has thousands of contigs with
/// records.
void record_site_density(const BatchSet& set, proto::FreezeRecord& freeze);

/// For a freeze without a stored density, measures that of its remaining batches.
/// Errors: kNotFound.
Result<proto::GetSiteDensityResponse> find_site_density(
    const MatrixIndex& index, const proto::GetSiteDensityRequest& request);

}  // namespace fidelis
