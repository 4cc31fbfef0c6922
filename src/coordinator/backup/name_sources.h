#pragma once

#include "catalog/catalog_snapshot.h"

namespace fidelis {

/// Returns the ID of the batch whose withdrawn names `holder` holds, or 0 if they are its own. A
/// restore, a catalog recovery and the withdrawal of a large batch write such records.
uint64_t find_source_batch_id(const CatalogSnapshot& snapshot, const Batch& holder);

}  // namespace fidelis
