#pragma once

#include "catalog/catalog_snapshot.h"
#include "maintenance/placement/sparse_sources.h"

namespace fidelis {

/// `stripe` has only the sparse slot that is to be built from `sources`.
proto::BuildSparseChunkRequest make_sparse_request(const CatalogSnapshot& snapshot,
                                                   const proto::Manifest& manifest,
                                                   proto::Stripe stripe,
                                                   const SparseSources& sources);

/// Removes the sparse slots that hold one of the first `erased_sample_count` withdrawn samples.
/// Their chunks then count as replaced copies. Call it before the stripe's own count is raised.
void remove_erased_sparse_slots(const Batch& batch, uint32_t erased_sample_count,
                                proto::Stripe& stripe);

}  // namespace fidelis
