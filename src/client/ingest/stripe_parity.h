#pragma once

#include <vector>

#include "client/ingest/stripe_packer.h"

namespace fidelis {

struct StripeWithParity {
  /// All slots, without identity and locations.
  proto::Stripe record;
  std::vector<Buffer> parity_chunks;
};

/// Computes the parity of `chunks`, and verifies it by decoding the stripe's first 3 slots from the
/// others. Holds 7 chunks in memory. Errors: those of StoredBytes; kCorruption.
Result<StripeWithParity> add_verified_parity(const PendingStripe& chunks);

}  // namespace fidelis
