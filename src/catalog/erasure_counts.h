#pragma once

#include <span>

#include "catalog/catalog_snapshot.h"

// A stripe counts the withdrawals that it has erased, as a prefix of its batch's lists. After the
// loss of a withdrawal's record, the next withdrawal takes its index. No I/O.

namespace fidelis {

/// Whether a stripe with these counts has erased more than `record` lists.
bool exceeds_withdrawals(uint32_t erased_sample_count, uint32_t erased_info_key_count,
                         const proto::BatchRecord& record);

/// Whether an event after the commit of `record` has no record, and so may have been a withdrawal.
bool precedes_lost_event(const proto::BatchRecord& record,
                         std::span<const proto::CatalogEvent> events);

/// Whether a recovery has listed the batch in `unverified_erasure_attempt_ids`. A chunk of that
/// time may return at any later one.
bool was_erasure_unverified(const proto::BatchRecord& record,
                            std::span<const proto::CatalogEvent> events);

/// Whether the recovery of an earlier release has kept counts that it could not verify.
bool has_unverified_erasures(const CatalogSnapshot& snapshot);

}  // namespace fidelis
