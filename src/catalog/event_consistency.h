#pragma once

#include "catalog/catalog_snapshot.h"

namespace fidelis {

/// Compares the head, the batches, the freezes, the users and the revocations with the events.
/// Damage to etcd's index hides a key or uncovers its earlier value, which no value's checksum
/// shows. Errors: kCorruption.
Status check_event_consistency(const CatalogSnapshot& snapshot);

}  // namespace fidelis
