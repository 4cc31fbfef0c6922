#pragma once

#include <vector>

#include "codec/byte_source.h"
#include "proto/stripe.pb.h"

namespace fidelis {

/// The primary chunk of a data slot, before it is in a stripe.
struct PendingChunk {
  /// Without locations.
  proto::Slot slot;
  ByteSource payload;
};

using PendingStripe = std::vector<PendingChunk>;

/// Groups chunks of similar size into stripes, because parity is as large as a stripe's largest
/// chunk. It holds a bounded number of chunks back to choose from.
class StripePacker {
 public:
  explicit StripePacker(uint32_t data_slot_count) : data_slot_count_(data_slot_count) {}

  /// Returns a full stripe, or an empty one while none is even enough.
  PendingStripe add_chunk(PendingChunk chunk);
  /// Returns the remaining chunks as stripes; only the one with the smallest chunks may be short.
  std::vector<PendingStripe> take_remaining_stripes();

 private:
  PendingStripe take_stripe(size_t first_index, size_t chunk_count);

  const size_t data_slot_count_;
  /// Descending by size.
  std::vector<PendingChunk> chunks_;
};

}  // namespace fidelis
