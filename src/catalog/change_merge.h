#pragma once

#include <memory>
#include <optional>
#include <span>

#include "catalog/history_merge.h"

// What one history's change means in another history; no I/O. docs/internals/catalog-protocol.md
// lists the rules and their invariants.

namespace fidelis {

/// The history that a change comes from.
struct ChangeOrigin {
  /// After those of its events that the kept history has seen.
  EventValues common_values;
  /// Before the change.
  EventValues former_values;
  /// After its last event.
  std::shared_ptr<const EventValues> final_values = std::make_shared<EventValues>();
  /// Lacks the batches of which it has only merged the tombstone.
  std::set<uint64_t> committed_attempt_ids;
  /// After the change.
  WithdrawalCounts withdrawal_counts;
  /// It had ended before the kept history continued without the change.
  bool is_earlier = false;
  /// With `is_earlier`: the kept history has had the batch that is merged, with its withdrawals.
  bool was_batch_known = false;
};

/// Returns the writes that add the changes of `event` to `merged.values`. Extends the contents,
/// withdrawal counts, losses and warnings of `merged`.
EventValues merge_changes(const proto::CatalogEvent& event, const ChangeOrigin& origin,
                          MergedHistory& merged);

/// As merge_changes(), for a write of the kept history that its later events did not see. Derives
/// the `former_values` and `withdrawal_counts` of `origin`.
EventValues merge_value(const std::string& key, const std::string& value, ChangeOrigin origin,
                        MergedHistory& merged);

/// Returns a withdrawn batch that has only the withdrawn names of `omitted`, if there are any. It
/// has another attempt ID, because a tombstone of `omitted` would have its chunks deleted.
std::optional<proto::BatchRecord> make_name_tombstone(const proto::BatchRecord& omitted,
                                                      const MergedHistory& merged);
uint64_t make_name_tombstone_id(uint64_t omitted_attempt_id);
std::string make_name_tombstone_key(const proto::BatchRecord& omitted);

/// Extends `merged.reordered_attempt_ids` by the batches that `event` writes.
void mark_reordered_batches(const proto::CatalogEvent& event, MergedHistory& merged);

}  // namespace fidelis
