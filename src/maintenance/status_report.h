#pragma once

#include <span>

#include "maintenance/attempt_collector.h"
#include "maintenance/job_executor.h"
#include "maintenance/placement/repair_progress.h"

namespace fidelis {

/// Adds the transfers and deletions of a published job to the totals.
void add_job_report(const StripeJob& job, const JobReport& report, proto::RepairStatus& status);

/// Fills in the machines, chunks, margin, storage and running transfers.
void describe_cluster(const CatalogSnapshot& snapshot, std::span<const NodeStatus> nodes,
                      const RepairScheduler& scheduler, proto::ClusterStatus& status);
/// Call it after describe_cluster().
void describe_progress(const RepairProgress& progress, proto::ClusterStatus& status);

/// Returns the revision of the latest withdrawal of a sample or batch, or 0.
int64_t find_withdrawal_revision(const CatalogSnapshot& snapshot);

/// Returns the revision after which a node's inventory shows everything that erasure must delete
/// from it, or 0 when nothing has been withdrawn.
int64_t find_erasure_revision(const CatalogSnapshot& snapshot, const StripeTable& table);

/// Returns the machines with a live node whose disk refuses a deletion that the erasure needs.
std::set<std::string> list_erasure_blocking_machines(const CatalogSnapshot& snapshot,
                                                     const StripeTable& table,
                                                     const AttemptCollector& collector);

proto::ErasureStatus describe_erasure(const CatalogSnapshot& snapshot, const StripeTable& table,
                                      const AttemptCollector& collector,
                                      std::span<const proto::NodeRecord> displaced_nodes);

}  // namespace fidelis
