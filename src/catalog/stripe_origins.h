#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "catalog/catalog_snapshot.h"
#include "catalog/history_merge.h"
#include "etcd/transaction.h"

// Parts of format 2 have no writer IDs, so a killed writer's chunks can have the names of a
// finished part's. While the catalog knows which content is the batch's, an event records its
// origin ID. No I/O.

namespace fidelis {

/// By stripe index. A stripe has several IDs only if merged histories disagree.
using StripeOriginIds = std::map<uint32_t, std::set<uint64_t>>;

/// Identifies the content of `stripe` and of every version that later erasures derive from it.
uint64_t compute_origin_id(const proto::Stripe& stripe);

/// Returns the writes of one event with origin IDs that the commit or the finished parts of `batch`
/// lack, or none.
Transaction find_missing_origins(const CatalogSnapshot& snapshot, const Batch& batch);

/// Returns the IDs that `history` has for the parts of `writer_ids`, and for `manifest` if given.
StripeOriginIds list_origin_ids(const MergedHistory& history, uint64_t attempt_id,
                                const std::set<uint64_t>& writer_ids,
                                const proto::Manifest* manifest);

}  // namespace fidelis
