#pragma once

#include <set>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/history_merge.h"
#include "catalog/voter_check.h"

namespace fidelis {

/// Returns the batches that are committed in `values`, and unknown to `snapshot`.
std::vector<proto::BatchRecord> list_omitted_batches(const EventValues& values,
                                                     const CatalogSnapshot& snapshot);

bool has_omitted_batch(const CatalogSnapshot& snapshot);

/// Returns the committed batches, and the ingests with a finished part.
std::set<uint64_t> list_attempts_with_content(const CatalogSnapshot& snapshot);

/// Stops the serving catalog, of which a dry run has checked the snapshot in `load`.
/// Errors: kUnavailable if another ingest has gained content since, so that the dry run is
/// repeated.
Status stop_checked_catalog(Catalog& catalog, EtcdClient& etcd, const VerifiedLoad& load);

}  // namespace fidelis
