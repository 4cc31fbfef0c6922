#pragma once

#include <vector>

#include "client/chunk_transfer.h"

namespace fidelis {

struct RecoveredChunk {
  Buffer payload;
  /// Of the successful reads.
  uint64_t bytes_read = 0;
  std::vector<uint32_t> source_node_ids;
};

/// Returns one whole chunk of `stripe`, verified against its digest, from the cheapest source that
/// works: its own location, the slot's other chunk, or k other slots, in which a secondary stands
/// in for a lost primary. A chunk whose node_id is 0 is not read. Sources are read one at a time,
/// so memory is at most 3 chunks. Blocks, and transposes on the calling thread. Thread-safe.
/// Errors: kUnavailable when a source that would suffice may return; otherwise kCorruption.
Result<RecoveredChunk> recover_chunk(RpcClient& rpc_client, const NodeEndpoints& nodes,
                                     const proto::Stripe& stripe, uint32_t slot_index,
                                     bool is_secondary, const TransferOptions& options);

}  // namespace fidelis
