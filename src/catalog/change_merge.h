#pragma once

#include "catalog/history_merge.h"

// What one history's change means in another history; no I/O. docs/catalog-protocol.md lists the
// rules.

namespace fidelis {

/// Returns the writes that add the changes of `event` to `merged.values`. `origin_values` are those
/// of the event's own history before it. Extends the contents, losses and warnings of `merged`.
EventValues merge_changes(const proto::CatalogEvent& event, const EventValues& origin_values,
                          MergedHistory& merged);

/// As merge_changes(), for a write of the kept history that its later events did not see.
EventValues merge_value(const std::string& key, const std::string& value, MergedHistory& merged);

/// Extends `merged.reordered_attempt_ids` by the batches that `event` writes.
void mark_reordered_batches(const proto::CatalogEvent& event, MergedHistory& merged);

}  // namespace fidelis
