#pragma once

#include <functional>
#include <vector>

#include "catalog/catalog_snapshot.h"
#include "etcd/transaction.h"

// A recovery restores only the events that have a record. So an event that changes what queries
// return is *pending* from its transaction on, and readers get the former values. A second
// transaction *publishes* it once it has its records. Writers see pending events.

namespace fidelis {

/// Makes the event with the puts of `transaction`, the next one of `snapshot`, pending if it
/// changes a batch, a freeze or the annotation. Its publication then applies `deferred_deletions`.
void add_pending_event(const CatalogSnapshot& snapshot,
                       const std::vector<Transaction::Deletion>& deferred_deletions,
                       Transaction& transaction);

bool has_pending_events(const CatalogSnapshot& snapshot);
/// In order of sequence.
std::vector<proto::CatalogEvent> list_pending_events(const CatalogSnapshot& snapshot);

/// Publishes the pending events of `snapshot` up to `last_sequence`, in order.
/// Errors: those of `commit_transaction`, except kConflict.
Status publish_events(const CatalogSnapshot& snapshot, uint64_t last_sequence,
                      const std::function<Result<int64_t>(Transaction)>& commit_transaction);

/// Returns `snapshot` with the values that its pending events replaced, and with the sequence
/// before the first of them. Errors: those of SnapshotBuilder.
Result<SnapshotPointer> revert_pending_events(SnapshotPointer snapshot);

/// Returns the latest revision of `snapshot` that precedes all of its pending events.
int64_t get_published_revision(const CatalogSnapshot& snapshot);

/// Returns a revision that includes every event and publication of `snapshot`.
int64_t get_event_revision(const CatalogSnapshot& snapshot);

}  // namespace fidelis
