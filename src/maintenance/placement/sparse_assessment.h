#pragma once

#include "maintenance/placement/stripe_assessment.h"

namespace fidelis {

/// The part of assess_stripe() for the sparse slots that `stripe` has or should have. It adds their
/// totals, `sparse_needs` and unconfirmed nodes to `assessment`, and changes no margin.
void assess_sparse_slots(const proto::Stripe& stripe, int64_t revision, const SparseLayout& layout,
                         const InventoryIndex& inventories, const LoadModel& load,
                         StripeAssessment& assessment);

/// Whether the record of `stripe` names this copy of a sparse slot's chunk.
bool is_recorded_sparse_copy(const proto::Stripe& stripe, const ChunkCopy& copy);
/// Whether the copy was built from the same tiles as the recorded one. Any other may hold cells
/// that an erasure has removed.
bool has_current_tiles(const proto::Stripe& stripe, const ChunkCopy& copy);

}  // namespace fidelis
