#pragma once

#include <string>

#include "catalog/catalog_snapshot.h"
#include "proto/backup.pb.h"

/// A restore gives a batch a new attempt ID, since an aborted attempt's ID is never usable again.
/// The batch ID is the attempt ID of its ingest, and so is the same in every cluster.
namespace fidelis {

inline const std::string kBatchOriginPrefix = "batch_origins/";

/// Holds the proto::BatchOrigin of a restored batch, also after its withdrawal.
std::string make_origin_key(uint64_t attempt_id);

proto::BatchOrigin get_batch_origin(const CatalogSnapshot& snapshot, const Batch& batch);

/// Returns the attempt in any state that has `batch_id`, or null.
const Batch* find_batch_by_origin(const CatalogSnapshot& snapshot, uint64_t batch_id);

/// Extends `restored_batches` of `freeze` by those of `snapshot` that it was created with.
void record_restored_batches(const CatalogSnapshot& snapshot, proto::FreezeRecord& freeze);

}  // namespace fidelis
