#pragma once

#include <vector>

#include "codec/tile_encoder.h"
#include "executor/chunk_transfer.h"

namespace fidelis {

struct RecoveredChunk {
  ByteSource payload;
  ChunkSummary summary;
  /// Of the successful reads.
  uint64_t bytes_read = 0;
  std::vector<uint32_t> source_node_ids;
};

/// Returns one whole chunk of `stripe`, verified against its digest, from the cheapest source that
/// works: its own location, the slot's other chunk, or k other slots, in which a secondary stands
/// in for a lost primary. A chunk whose node_id is 0 is not read. A secondary without a digest is
/// not read either; as the result, it is verified against the cell digest. Chunks are held in
/// `options.storage`, and a parity decode also holds one in memory, plus one for each concurrent
/// source. Blocks; outside the scan class it transposes at low priority.
/// Errors: kConflict for an expired grant; kUnavailable when a source that would suffice may
/// return; otherwise kCorruption.
Result<RecoveredChunk> recover_chunk(RpcClient& rpc_client, const NodeEndpoints& nodes,
                                     const proto::Stripe& stripe, uint32_t slot_index,
                                     bool is_secondary, const TransferOptions& options);

/// Returns a site chunk to a caller whose grant covers only its slot: from either copy, or else
/// from a node that reconstructs it. Blocks, and retries for 30 s while a source's error is
/// retryable. Errors: those of read_chunk() at the last source.
Result<ByteSource> read_site_chunk(RpcClient& rpc_client, const NodeEndpoints& nodes,
                                   const proto::Stripe& stripe, uint32_t slot_index,
                                   const TransferOptions& options);

}  // namespace fidelis
