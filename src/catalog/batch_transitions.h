#pragma once

#include <string>

#include "catalog/catalog_snapshot.h"

namespace fidelis {

/// Returns the attempt. Errors: kNotFound; kFailedPrecondition, with the reason, once it has ended.
Result<const Batch*> get_ingesting_batch(const CatalogSnapshot& snapshot, uint64_t attempt_id);

/// Adds the compare-and-swap of a batch's record. Every change of state is one, so that an
/// attempt cannot both commit and abort.
void add_record_change(const Batch& batch, const proto::BatchRecord& record,
                       Transaction& transaction);

/// Adds the deletion of all that the catalog holds of an attempt, except its record.
void add_attempt_deletions(uint64_t attempt_id, Transaction& transaction);

/// Adds the change to a final state, aborted or withdrawn. `reason` is for an abort.
void add_batch_removal(const Batch& batch, proto::BatchState state, const std::string& reason,
                       Transaction& transaction);

/// For display only.
int64_t get_unix_seconds();

/// Of the keys that hold the content digest of each placed stripe until it is recorded.
std::string make_placement_prefix(uint64_t attempt_id);

/// Notes the width that a writer of the attempt has been given, until the attempt ends.
void add_stripe_width(uint64_t attempt_id, uint32_t data_slot_count, Transaction& transaction);
/// Returns the greatest of those, or 0.
uint32_t find_max_stripe_width(const CatalogSnapshot& snapshot, uint64_t attempt_id);

}  // namespace fidelis
