#pragma once

#include "base/byte_budget.h"
#include "catalog/coordinator_context.h"
#include "maintenance/chunk_deleter.h"
#include "maintenance/maintenance_keys.h"
#include "maintenance/placement/repair_scheduler.h"
#include "proto/node.pb.h"

namespace fidelis {

struct PublishedTransfer {
  Transfer transfer;
  proto::BuildChunkResponse response;
};

struct JobReport {
  JobOutcome outcome;
  /// After a failed write, which may still take effect: its record, and the revision that it would
  /// replace. The transfers and deletions count only if that record appears in the catalog.
  std::optional<StoredStripe> unconfirmed_write;
  std::vector<PublishedTransfer> published_transfers;
  size_t deleted_chunk_count = 0;
};

/// Runs one job, and blocks. It makes two fenced compare-and-swaps on the stripe's record:
///  1. The first issues a generation and records the tombstones. So nothing is deleted without a
///     committed tombstone, and no tombstone covers a copy that can still be published.
///  2. After the nodes have built and deleted, the second publishes the verified, durable copies.
/// A crash in between leaves unrecorded copies, which a later job adopts or deletes.
/// Each compare-and-swap takes one unit of `write_budget`.
JobReport execute_job(const CoordinatorContext& context, LeaderTerm term, CallGroup& calls,
                      ChunkDeleter& deleter, ByteBudget& write_budget, const StripeJob& job);

/// Returns "" for a node that is not registered.
std::string find_registered_address(const CatalogSnapshot& snapshot, uint32_t node_id);

/// Adds the endpoints of those of `node_ids` that are registered.
void add_node_endpoints(const CatalogSnapshot& snapshot, const std::set<uint32_t>& node_ids,
                        google::protobuf::RepeatedPtrField<proto::NodeEndpoint>& endpoints);
/// Adds the endpoints of the nodes that hold the stripe's chunks.
void add_stripe_endpoints(const CatalogSnapshot& snapshot, const proto::Stripe& stripe,
                          google::protobuf::RepeatedPtrField<proto::NodeEndpoint>& endpoints);

}  // namespace fidelis
