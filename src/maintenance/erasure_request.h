#pragma once

#include "catalog/catalog_snapshot.h"
#include "maintenance/placement/job_planner.h"
#include "proto/erasure.pb.h"

namespace fidelis {

/// Whether the batch's site chunks have values that a withdrawal recomputes from its tiles.
bool has_sample_dependent_sites(const Batch& batch);

/// Returns the request that erases the samples withdrawn since the stripe's last erasure, up to
/// `limit`, without its endpoints. It has no slots when the stripe holds nothing of those samples.
proto::EraseStripeRequest make_erasure_request(const Batch& batch, proto::Stripe stripe,
                                               ErasureLimit limit);

}  // namespace fidelis
