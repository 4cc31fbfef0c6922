#pragma once

#include <string>
#include <unordered_set>

#include "catalog/event_log.h"
#include "proto/coordinator.pb.h"

// A name that the catalog knows only as withdrawn may have been used again by an absent batch: one
// that a recovery has left out, a withdrawn one, or one that a restore has only announced. A later
// recovery or a restore can return it.

namespace fidelis {

/// Whether `record` announces a batch that no restore has added yet.
bool is_pending_restore(const CatalogSnapshot& snapshot, const proto::BatchRecord& record);

/// Reads what the nodes' records keep of the manifest of an absent batch. The result is empty if no
/// live node has its commit. Errors: those of RecordReplicas::read_event().
Result<proto::ErasedContent> read_manifest_summary(EventLog& event_log,
                                                   const CatalogSnapshot& snapshot,
                                                   const proto::BatchRecord& absent);

/// Returns those of `hashes`, which are of withdrawn names, that a later withdrawn or omitted batch
/// has or may have as a sample. Errors: those of RecordReplicas::read_event().
Result<std::unordered_set<uint64_t>> find_reused_hashes(EventLog& event_log,
                                                        const CatalogSnapshot& snapshot,
                                                        const std::unordered_set<uint64_t>& hashes);

/// Returns the latest `commit_unix_seconds` of the withdrawn and omitted batches, -1 without any,
/// and INT64_MAX if a record is lost.
int64_t find_last_absent_commit_time(const CatalogSnapshot& snapshot);

/// Withdraws the names of `request` at `response.former_name_indexes` from the absent batches.
/// Errors: kFailedPrecondition if one of those has such a name, and `request` does not allow reused
/// names, or if its decision would erase a kept INFO key of an omitted batch; those of
/// retry_transaction().
Status withdraw_omitted_samples(Catalog& catalog, EventLog& event_log,
                                const CatalogSnapshot& snapshot,
                                const proto::WithdrawRequest& request,
                                const proto::WithdrawResponse& response);

/// For a `batch_name` that only withdrawn batches of `snapshot` have. Errors: kFailedPrecondition
/// if a later batch may have it.
Status check_omitted_batch_name(const CatalogSnapshot& snapshot, const std::string& batch_name);

}  // namespace fidelis
