#pragma once

#include <vector>

#include "catalog/catalog_snapshot.h"

/// Which stripes hold a batch, and which a restripe is writing (docs/internals/restripe.md).
namespace fidelis {

inline bool contains_stripe(const proto::StripeRange& range, uint32_t stripe_index) {
  return stripe_index >= range.first_stripe_index() && stripe_index < range.end_stripe_index();
}

/// Returns the ascending indexes of the stripes that hold the batch.
std::vector<uint32_t> list_current_stripes(const proto::BatchRecord& record,
                                           const proto::Manifest& manifest);

/// Returns null unless the stripe is recorded, and is neither written nor replaced by a restripe.
const StoredStripe* find_current_stripe(const Batch& batch, uint32_t stripe_index);

/// Returns the least stripe index that the committed `batch` has never issued.
uint32_t count_issued_stripes(const Batch& batch);

/// Returns `record` without the fields that a restripe changes. No query's result depends on them.
proto::BatchRecord omit_restripe_fields(proto::BatchRecord record);

/// Whether a withdrawal or a decision on INFO keys has followed the start of the open restripe.
bool is_restripe_outdated(const proto::BatchRecord& record);

/// Whether the stripes of an open restripe may hold values that must be erased.
bool has_unerased_restripe(const proto::BatchRecord& record);

/// Returns the batch. Errors: kFailedPrecondition, with the reason, unless the restripe of
/// `writer_id` is open and not outdated.
Result<const Batch*> get_restriping_batch(const CatalogSnapshot& snapshot, uint64_t attempt_id,
                                          uint64_t writer_id);

/// Returns the batch of a new `stripe`: an ingesting one, or one whose restripe has reserved that
/// index. Errors: those of get_ingesting_batch() and get_restriping_batch().
Result<const Batch*> get_writable_batch(const CatalogSnapshot& snapshot,
                                        const proto::Stripe& stripe);

/// Returns a transaction that fails once get_writable_batch() would no longer return `batch`.
Transaction require_writable_batch(const Batch& batch);

/// Removes the open restripe from `record`, and adds the deletion of its keys.
void add_restripe_cancellation(proto::BatchRecord& record, Transaction& transaction);

}  // namespace fidelis
