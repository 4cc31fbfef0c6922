#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "backup/backup_report.h"
#include "backup/batch_export.h"
#include "executor/session.h"

namespace fidelis {

struct StripeShape {
  uint32_t stripe_count = 0;
  /// Of the widest stripe.
  uint32_t data_slot_count = 0;
  uint64_t parity_bytes = 0;
};

/// What a restripe does to one batch.
struct BatchRestripePlan {
  std::string batch_name;
  uint64_t attempt_id = 0;
  /// Of its tiles and site chunks, in one layout.
  uint64_t data_bytes = 0;
  StripeShape current;
  StripeShape planned;
};

struct RestripeOptions {
  /// Empty for all batches.
  std::vector<std::string> batch_names;
  /// Called before any change, unless there is none. Its error ends the restripe. May be empty.
  std::function<Status(std::span<const BatchRestripePlan>)> confirm_plans;
  /// How long to wait without progress for a chunk, or for the second layout.
  Duration timeout = 600s;
  /// A batch's rack margin may fall to this. Without it, a restripe that would lower one fails.
  std::optional<uint32_t> min_rack_margin;
  /// Its progress counts bytes.
  BackupObserver observer;
};

/// Rewrites each batch whose stripes are wider than an ingest's would be now, or narrower and with
/// more parity. A batch has its former stripes or its new ones, whenever this ends. Returns the
/// number of rewritten batches; the first failure ends it. Errors: kPermissionDenied; kNotFound
/// for a batch name; kFailedPrecondition for a pending erasure, a concurrent withdrawal, paused
/// maintenance or a lower rack margin; kTimeout; those of StripeWriter.
Result<size_t> restripe_batches(Session& session, const RestripeOptions& options);

/// A chunk that a restripe takes from a backup, in place of the cluster's.
struct RestoredChunk {
  BackupChunk chunk;
  ErasureCounts erasure_counts;
  /// Thread-safe.
  std::function<Result<Buffer>()> load_content;
};

/// Returns nothing for a data slot that is to be read from the cluster, which needs `has_grant`.
using RestoredChunkSelector = std::function<Result<std::optional<RestoredChunk>>(
    const proto::Stripe& stripe, uint32_t slot_index, bool has_grant)>;

/// Rewrites the batch of `record`, whatever its shape, with the chunks of `select_chunk`.
/// Maintenance then repeats the erasures that any of them lacks. Errors: those of
/// restripe_batches() and `select_chunk`.
Status restripe_with_restored_chunks(Session& session, const proto::BatchRecord& record,
                                     const RestoredChunkSelector& select_chunk);

}  // namespace fidelis
