#pragma once

#include "catalog/coordinator_context.h"

namespace fidelis {

/// Release 0.1.0 kept no hashes of a withdrawn batch's withdrawn names. Derives them from the
/// events and from the manifest in the commit's record, and stores them in an event. Skips a batch
/// whose manifest no live node holds. Errors: those of EventLog::append_event(); kConflict also
/// after a change, since `snapshot` is then outdated.
Status migrate_withdrawn_names(const CoordinatorContext& context, const CatalogSnapshot& snapshot);

}  // namespace fidelis
