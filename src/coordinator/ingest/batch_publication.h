#pragma once

#include "catalog/coordinator_context.h"

/// The steps that the commits of an ingest and of a restore share.
namespace fidelis {

/// Writes the pages of an ingesting attempt's manifest.
Result<proto::PagedValue> write_manifest(Catalog& catalog, const proto::Manifest& manifest);

/// Errors: kInvalidArgument unless `manifest` is that of the reservation and describes the stripes.
Status check_final_manifest(const Batch& batch, const proto::Manifest& manifest);

/// Confirms the primaries of the ingesting `batch`, and appends the event that commits it with
/// `manifest` and `transaction`. It sets the state, the manifest and the sequence of batch.record.
/// Errors: those of confirm_primaries() and EventLog::append_event().
Status publish_batch(const CoordinatorContext& context, const CatalogSnapshot& snapshot,
                     const Batch& batch, const proto::Manifest& manifest,
                     Transaction transaction = {});

/// Returns once the commit of `attempt_id` may be acknowledged.
Status replicate_commit(const CoordinatorContext& context, uint64_t attempt_id);

}  // namespace fidelis
