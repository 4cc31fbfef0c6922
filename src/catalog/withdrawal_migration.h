#pragma once

#include <set>

#include "catalog/coordinator_context.h"

namespace fidelis {

/// Release 0.1.0 kept no hashes of a withdrawn batch's withdrawn names. Derives them from the
/// events and from the manifest in the commit's record, and stores them in an event. Skips a batch
/// whose manifest no live node holds. Errors: those of EventLog::append_event(); kConflict also
/// after a change, since `snapshot` is then outdated.
Status migrate_withdrawn_names(const CoordinatorContext& context, const CatalogSnapshot& snapshot);

/// The same for the `long_name_sizes`, which releases up to 0.3.0 did not keep. No field tells that
/// a record lacks them, so this reads the commit of each batch that is not in `checked_attempt_ids`
/// yet, and extends that set.
Status migrate_name_sizes(const CoordinatorContext& context, const CatalogSnapshot& snapshot,
                          std::set<uint64_t>& checked_attempt_ids);

}  // namespace fidelis
