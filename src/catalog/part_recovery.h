#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "catalog/history_merge.h"
#include "catalog/stripe_recovery.h"
#include "etcd/transaction.h"
#include "proto/ingest_part.pb.h"

/// Restores the finished parts of uncommitted batches from their events. No I/O.
namespace fidelis {

/// Returns the latest plan of each batch name that has no commit or abort. Earlier releases wrote
/// no event for an abort, so the caller also asks the nodes for it.
std::vector<proto::PartPlan> list_uncommitted_plans(const MergedHistory& history);

/// Describes the finished parts that `merged` drops because a history without them has committed
/// their batch name. `final_values` has the last state of each history before the merge.
std::set<std::string> list_displaced_parts(const MergedHistory& merged,
                                           const std::vector<const EventValues*>& final_values);

/// A commit relies on its reservation, so none is restored that a catalog has been without.
/// Errors: kConflict if a batch has taken the name or a sample of `plan` since.
Status check_reservation(const MergedHistory& history, const proto::PartPlan& plan);

/// Returns the writer IDs of the attempt's finished parts.
std::set<uint64_t> list_finished_writers(const MergedHistory& history, uint64_t attempt_id);

struct RecoveredParts {
  /// Empty when no part is complete.
  std::vector<Transaction::Put> writes;
  /// The events of the parts that `writes` continues without. They stay out for good, because their
  /// site group indexes and dictionary versions can be issued again. Without any `writes`, it has
  /// the event of the plan instead, and a later recovery may restore the parts.
  std::set<uint64_t> absent_sequences;
  /// One for each part that has to be ingested again.
  std::vector<std::string> losses;
  /// Instead of the losses that an earlier recovery has accepted.
  std::vector<std::string> warnings;
};

/// `stripes` are those of the attempt that have a chunk file.
RecoveredParts recover_parts(const MergedHistory& history, const proto::PartPlan& plan,
                             const StripeRecords& stripes);

}  // namespace fidelis
