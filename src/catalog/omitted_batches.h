#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/history_merge.h"
#include "catalog/voter_check.h"
#include "proto/backup.pb.h"

namespace fidelis {

/// Returns the batches that the events of `snapshot` commit, and that it lacks, in commit order.
std::vector<proto::BatchRecord> list_omitted_batches(const CatalogSnapshot& snapshot);

/// What a batch had before a recovery left it out.
struct FormerBatch {
  uint64_t order_sequence = 0;
  /// By compute_freeze_id().
  std::map<uint64_t, std::string> freeze_names;
  /// Only the cluster ID suggests that this catalog had the batch.
  bool is_assumed = false;
};

/// Finds a backup's batches among the omitted ones. `snapshot` must outlive it.
class OmittedBatchFinder {
 public:
  explicit OmittedBatchFinder(const CatalogSnapshot& snapshot);

  /// If the event of the batch's commit is lost, the backup's record stands for it, and so do the
  /// freezes that list the batch as restored.
  std::optional<FormerBatch> find_batch(const proto::CommitImportRequest& request) const;

 private:
  const CatalogSnapshot& snapshot_;
  const std::vector<proto::CatalogEvent> events_;
  const std::vector<proto::BatchRecord> omitted_records_;
};

/// Gives `record`, the batch that `request` restores, its former position and freezes.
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
