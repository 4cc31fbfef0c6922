#pragma once

#include <vector>

#include "catalog/history_merge.h"

// An incomplete recovery leaves a batch out and keeps its place among the events. When its records
// and chunks return, the events that followed were not checked against it. No I/O.

namespace fidelis {

/// Removes from `merged.values` each committed batch whose name, or one of whose samples, a later
/// batch has taken, or that conflicts with one. Returns them in commit order. One whose successor
/// has been withdrawn stays out with a warning, and make_name_tombstone() stands for it.
std::vector<proto::BatchRecord> remove_superseded_batches(MergedHistory& merged);

/// Returns the records that lose samples, since their names were withdrawn once more while those
/// batches were left out (BatchRecord.repeats_withdrawal).
std::vector<proto::BatchRecord> apply_repeated_withdrawals(const MergedHistory& merged);

/// Returns the writes that exclude each batch from the freezes that were created without it.
EventValues exclude_absent_batches(const MergedHistory& merged);

}  // namespace fidelis
