#pragma once

#include <map>
#include <span>
#include <vector>

#include "catalog/catalog_snapshot.h"
#include "proto/coordinator.pb.h"

// An incomplete recovery records a stripe as the trailers on its machines describe it. Maintenance
// adopts only those returning chunks whose version and digest that record has. No I/O.

namespace fidelis {

/// By attempt ID.
using UnreadableStripes = std::map<uint64_t, std::vector<proto::Stripe>>;

/// Returns the stripes of committed batches that have a chunk without a location, and too few slots
/// on `nodes`.
UnreadableStripes list_unreadable_stripes(const CatalogSnapshot& snapshot,
                                          std::span<const proto::HeartbeatRequest> nodes);

/// Whether enough of the chunks that `recovered` locates have the content that `stripe` records.
bool can_repair_stripe(const proto::Stripe& stripe, const proto::Stripe& recovered);

}  // namespace fidelis
