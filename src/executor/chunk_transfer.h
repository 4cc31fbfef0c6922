#pragma once

#include <functional>
#include <stop_token>
#include <string>

#include "codec/byte_source.h"
#include "executor/chunk_access.h"
#include "executor/part_window.h"
#include "model/page_format.h"
#include "proto/node.pb.h"
#include "rpc/rpc_client.h"

/// Moves chunks to and from nodes in pipelined parts. The functions block and are thread-safe;
/// they are not for use on an I/O thread.
namespace fidelis {

using NodeEndpoints = google::protobuf::RepeatedPtrField<proto::NodeEndpoint>;

struct TransferOptions {
  proto::TrafficClass traffic_class = proto::TRAFFIC_CLASS_SCAN;
  /// Polled between parts; a stop ends the transfer with kCancelled.
  std::stop_token stop_token;
  /// How many sources a parity decode reads at once; at least 1.
  unsigned source_concurrency = 1;
  /// Holds the whole chunks that are read or built.
  ByteStorage storage = store_in_memory;
  /// The most parts in flight, and so in memory. 4 keep one disk and one network link busy.
  size_t max_pending_part_count = 4;
  /// A write uses only its grant.
  ChunkAccess access = {};
  /// As in proto::BuildChunkRequest.
  bool is_demanded = false;

  proto::TrafficClass get_scheduled_class() const {
    return is_demanded ? proto::TRAFFIC_CLASS_SCAN : traffic_class;
  }
};

/// Errors: kUnavailable when `nodes` lacks `node_id`.
Result<std::string> find_node_address(const NodeEndpoints& nodes, uint32_t node_id);

/// Writes `payload` as the given chunk of `stripe`, with the generation recorded there, and
/// returns once it is durable. Repeating a write succeeds.
/// Errors: kResourceExhausted for a full disk; kIoError for a failed one; kFailedPrecondition for
/// a removed attempt or a tombstoned generation; kCorruption when the digest differs; the RPC's;
/// those of `payload`.
Status write_chunk(RpcClient& rpc_client, const std::string& address, const proto::Stripe& stripe,
                   uint32_t slot_index, bool is_secondary, const ByteSource& payload,
                   const TransferOptions& options);

/// Passes `payload_range` of a chunk to `write`, each part after verifying its page checksums. A
/// mismatch is reported to the node. Errors: kNotFound; kCorruption; the RPC's; those of `write`.
Status read_chunk_range(RpcClient& rpc_client, const std::string& address, const ChunkKey& chunk,
                        ByteRange payload_range, const TransferOptions& options,
                        const ByteSink& write);

/// Reads a whole chunk from its location in `stripe`, and verifies its digest too.
/// Errors: as read_chunk_range(); kUnavailable when the chunk has no location; those of the
/// storage.
Result<ByteSource> read_chunk(RpcClient& rpc_client, const NodeEndpoints& nodes,
                              const proto::Stripe& stripe, uint32_t slot_index, bool is_secondary,
                              const TransferOptions& options);

/// The same, given the chunk's record.
Result<ByteSource> read_chunk(RpcClient& rpc_client, const NodeEndpoints& nodes,
                              const ChunkKey& chunk, const proto::Chunk& record,
                              const TransferOptions& options);

/// Asks the node to verify `chunk`, and does not wait. May be called on an I/O thread.
void report_corruption(RpcClient& rpc_client, const std::string& address, const ChunkKey& chunk,
                       const ChunkAccess& access);

}  // namespace fidelis
