#pragma once

#include "maintenance/placement/margin_guard.h"

namespace fidelis {

/// Whether `stripe` would still have each primary on a machine of its own, and each
/// secondary on another machine than its primary, after `moves`.
bool keeps_chunks_separate(const LoadModel& load, const proto::Stripe& stripe,
                           std::span<const ChunkMove> moves);

/// Returns moves to StripeAssessment::surplus_copies that protect the stripe better than its
/// recorded locations do, or none. Published together, they keep both margins, and raise one or
/// reduce the weak secondaries or the rack cost. They need no disk space.
std::vector<ChunkMove> find_adoptions(const LoadModel& load, const proto::Stripe& stripe,
                                      const StripeAssessment& assessment);

}  // namespace fidelis
