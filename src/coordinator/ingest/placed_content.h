#pragma once

#include "catalog/catalog.h"

/// A write grant outlives its placement. So all placements of a stripe, and its record, must have
/// one content, or a former grant would admit other content under a recorded chunk's ID.
namespace fidelis {

/// Stores the digest of the content at the stripe's first placement. Errors: kAlreadyExists if the
/// stripe is recorded or was placed with other content; those of get_ingesting_batch() and
/// Catalog::commit_transaction().
Status reserve_placed_content(Catalog& catalog, const CatalogSnapshot& snapshot,
                              const proto::Stripe& stripe);

/// Makes `transaction`, which records `stripe`, delete that digest. Errors: kAlreadyExists.
Status release_placed_content(const CatalogSnapshot& snapshot, const proto::Stripe& stripe,
                              Transaction& transaction);

/// Errors: kAlreadyExists if `stripe` is recorded; those of get_ingesting_batch().
Status check_unrecorded_stripe(const CatalogSnapshot& snapshot, const proto::Stripe& stripe);

}  // namespace fidelis
