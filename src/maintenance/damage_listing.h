#pragma once

#include "catalog/catalog_snapshot.h"
#include "maintenance/placement/stripe_table.h"
#include "proto/damage.pb.h"

namespace fidelis {

/// Returns one page of the lost slots, with whole stripes. `table` reflects `snapshot`, and has
/// inventories that were requested after `earlier_snapshot`.
proto::ListDamageResponse list_lost_slots(const CatalogSnapshot& earlier_snapshot,
                                          const CatalogSnapshot& snapshot, const StripeTable& table,
                                          const proto::ListDamageRequest& request);

}  // namespace fidelis
