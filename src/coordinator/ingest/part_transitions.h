#pragma once

#include <cstdint>

#include "catalog/coordinator_context.h"
#include "catalog/part_set.h"
#include "proto/coordinator.pb.h"

/// The steps of an attempt that differ when it has parts.
namespace fidelis {

/// Adds the plan and the first writer to the transaction that reserves `record`.
void add_first_part(const proto::BatchRecord& record, const proto::BeginIngestRequest& request,
                    Transaction& transaction);

/// Errors: kFailedPrecondition unless `request` is a part with the batch's part count, options and
/// samples.
Status check_part_request(const Batch& batch, const PartSet& parts,
                          const proto::BeginIngestRequest& request);

/// Adds the registration of the request's writer, and the fencing of the part's former one.
void add_writer(PartSet parts, const proto::BeginIngestRequest& request, Transaction& transaction);

/// Returns the parts of an attempt that has the writer. Errors: those of get_ingesting_batch();
/// kFailedPrecondition for a fenced writer.
Result<PartSet> get_writer_parts(const CatalogSnapshot& snapshot, uint64_t attempt_id,
                                 uint64_t writer_id);

/// A writer gets a further stripe only if the window still has one for each writer without any.
/// Otherwise a few hosts would fill it, and their links would limit the batch.
bool has_window_capacity(const proto::PartAllocation& allocation, const proto::PartWriter& writer,
                         uint32_t write_window);

/// Adds the removal of a stripe from the write window, guarded by the lease of its writer.
void add_window_release(PartSet parts, uint64_t writer_id, uint32_t stripe_index,
                        Transaction& transaction);

/// Aborts `batch` if `guards` hold. Once its plan is in an event, so is its abort, and a recovery
/// does not restore it. Errors: those of EventLog::append_event().
Status commit_abort(const CoordinatorContext& context, const CatalogSnapshot& snapshot,
                    const Batch& batch, const std::string& reason, Transaction guards);

/// Cancels the open restripe of `batch` in an event, if `guards` hold. Errors: the same.
Status commit_restripe_cancellation(const CoordinatorContext& context,
                                    const CatalogSnapshot& snapshot, const Batch& batch,
                                    Transaction guards);

bool has_abort_event(const CatalogSnapshot& snapshot, uint64_t attempt_id);

/// Errors: kFailedPrecondition, which lists the missing parts.
Status check_all_parts_finished(const PartSet& parts);

/// Deletes the stripe records of fenced writers, and returns how many `batch` had. Their chunks
/// stay until the nodes hold the attempt's commit or abort.
Result<size_t> delete_abandoned_stripes(Catalog& catalog, const Batch& batch, const PartSet& parts);

void set_abandoned_stripes(const PartSet& parts, proto::BatchRecord& record);

}  // namespace fidelis
