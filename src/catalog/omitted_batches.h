#pragma once

#include <set>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/history_merge.h"
#include "catalog/voter_check.h"
#include "proto/backup.pb.h"

namespace fidelis {

/// Returns the batches that the events of `snapshot` commit, and that it lacks, in commit order.
std::vector<proto::BatchRecord> list_omitted_batches(const CatalogSnapshot& snapshot);

/// Gives `record`, the batch that `request` restores, the position and the freezes that it had
/// before a recovery left it out. If its commit's event is lost, the backup's record stands for it.
/// Errors: kFailedPrecondition if only an assumption would put the batch into a freeze.
Status rejoin_freezes(const CatalogSnapshot& snapshot, const proto::CommitImportRequest& request,
                      proto::BatchRecord& record);

/// Returns the committed batches, and the ingests with a finished part.
std::set<uint64_t> list_attempts_with_content(const CatalogSnapshot& snapshot);

/// Stops the serving catalog, of which a dry run has checked the snapshot in `load`.
/// Errors: kUnavailable if another ingest has gained content since, so that the dry run is
/// repeated.
Status stop_checked_catalog(Catalog& catalog, EtcdClient& etcd, const VerifiedLoad& load);

}  // namespace fidelis
