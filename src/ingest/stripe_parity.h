#pragma once

#include <vector>

#include "base/thread_pool.h"
#include "codec/spill_store.h"
#include "ingest/stripe_packer.h"

namespace fidelis {

struct StripeWithParity {
  /// All slots, without identity and locations.
  proto::Stripe record;
  std::vector<ByteSource> parity_chunks;
};

/// Computes the parity of `chunks` into `store`, one short range per thread of `thread_pool`. It
/// compares the chunks with their digests, and verifies the parity by decoding the stripe's first 3
/// slots from the others. Errors: those of the payloads and of `store`; kCorruption.
Result<StripeWithParity> add_verified_parity(const PendingStripe& chunks, SpillStore& store,
                                             ThreadPool& thread_pool);

}  // namespace fidelis
