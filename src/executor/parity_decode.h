#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "proto/stripe.pb.h"

namespace fidelis {

/// The primary chunk of a slot, as far as a parity decode has read it.
struct ParitySource {
  uint32_t slot_index = 0;
  ChunkFragments fragments;
};

/// Returns the parts of the sorted `ranges` that lie within a chunk of `size_bytes`.
std::vector<ByteRange> clip_ranges(std::span<const ByteRange> ranges, uint64_t size_bytes);

/// Computes `ranges` of the primary of `target_slot` from the first k `sources`, each of which
/// holds its clip_ranges(). A further source is computed too and compared with its bytes, which
/// detects a source that is wrong under valid checksums.
/// Errors: kCorruption when the comparison fails.
Result<ChunkFragments> decode_parity_ranges(const proto::Stripe& stripe, uint32_t target_slot,
                                            std::span<const ByteRange> ranges,
                                            std::span<const ParitySource> sources);

}  // namespace fidelis
