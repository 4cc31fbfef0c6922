#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/result.h"
#include "proto/node.pb.h"

namespace fidelis {

/// A chunk file that a node holds.
struct DescribedChunk {
  uint32_t node_id = 0;
  std::string machine;
  proto::ChunkDescriptor descriptor;
};

struct RecoveredStripe {
  proto::Stripe stripe;
  /// At least k slots have a source.
  bool is_readable = false;
};

/// A RecoveredStripe in a fraction of its memory.
struct SerializedStripe {
  RecoveredStripe parse_stripe() const;

  std::string content;
  bool is_readable = false;
  /// By has_conflicting_copies().
  bool is_ambiguous = false;
};

/// Of one attempt, by stripe index.
using StripeRecords = std::map<uint32_t, SerializedStripe>;

/// Errors: kNotFound if `stripes` has an ambiguous one at `stripe_index`.
Status check_unambiguous_stripe(const StripeRecords& stripes, uint32_t stripe_index);

/// Rebuilds a stripe record from the valid, non-empty `copies` of its chunks.
///
/// An erasure may have stopped half way, so it takes the version with the most readable slots, and
/// the newest of those. Each chunk gets its copy of the highest generation that keeps the machines
/// distinct, or no location. Maintenance deletes the other copies once the stripe is complete.
RecoveredStripe recover_stripe(std::vector<DescribedChunk> copies);

/// Whether `copies` are of different ingested content, as when two histories have issued one stripe
/// index. No event says which of them is its own.
bool has_conflicting_copies(const std::vector<DescribedChunk>& copies);

}  // namespace fidelis
