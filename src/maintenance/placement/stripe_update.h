#pragma once

#include "maintenance/placement/job_planner.h"

/// The changes that a job makes to its stripe's record.
namespace fidelis {

/// Returns the record to commit before any node is contacted: it has the job's tombstones, and a
/// new generation that none of them covers.
proto::Stripe make_started_record(const StripeJob& job);

/// For an upgrade, replaces the chunk in `stripe` by the one that is to be built.
void prepare_upgrade(const Transfer& transfer, proto::Stripe& stripe);

/// Records that `transfer` has stored its chunk durably, with the stripe's generation. A chunk
/// without a digest takes the `content` that the node has reported.
void publish_transfer(const Transfer& transfer, const proto::Chunk& content, proto::Stripe& stripe);

/// Removes the tombstones that `tombstone` makes redundant, itself included.
void remove_covered_tombstones(const proto::Tombstone& tombstone, proto::Stripe& stripe);

/// Returns the sparse slot that `transfer` of `job` writes, with the readable locations. A build
/// from the tiles has the job's `generation` as its version.
proto::SparseSlot make_transferred_sparse_slot(const StripeJob& job, const Transfer& transfer,
                                               uint64_t generation);

/// As publish_transfer(), for a transfer of any job. A sparse build without content is omitted.
void publish_job_transfer(const StripeJob& job, const Transfer& transfer,
                          const proto::Chunk& content, proto::Stripe& stripe);

}  // namespace fidelis
