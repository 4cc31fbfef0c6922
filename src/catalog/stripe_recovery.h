#pragma once

#include <string>
#include <vector>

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

/// Rebuilds a stripe record from the valid, non-empty `copies` of its chunks.
///
/// It takes the newest version that can be read, since an erasure may have stopped half way. Each
/// chunk gets its copy of the highest generation that keeps the machines distinct, or no location.
/// Copies that a readable stripe does not need get tombstones, so that erased cells do not remain.
RecoveredStripe recover_stripe(std::vector<DescribedChunk> copies);

}  // namespace fidelis
