#pragma once

#include "base/lru_cache.h"
#include "node/grant_verifier.h"
#include "node/load_meter.h"
#include "operators/opened_index.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "storage/chunk_scrubber.h"
#include "storage/chunk_store.h"
#include "storage/record_store.h"

namespace fidelis {

class DiskProbe;
class RackLabel;
class ReconstructionService;

/// The opened indexes of the chunks that tasks have used, by chunk and StoredChunk::file_id. That
/// is 0 for a reconstructed chunk.
using IndexCache = LruCache<std::pair<ChunkKey, uint64_t>, OpenedIndex>;

/// What a node's services share. All of it outlives every handler and pool task.
struct NodeContext {
  RpcServer& server;
  /// For calls to other nodes.
  RpcClient& rpc_client;
  ChunkStore& store;
  ChunkScrubber& scrubber;
  DiskProbe& disk_probe;
  RecordStore& records;
  /// For methods that answer within a few disk requests.
  ThreadPool& control_pool;
  /// For methods that build chunks, at most `build_thread_count` at once.
  ThreadPool& build_pool;
  /// For scrubs and stripe verifications.
  ThreadPool& verify_pool;
  IndexCache& indexes;
  ReconstructionService& reconstruction;
  LoadMeter& load_meter;
  const GrantVerifier& grants;
  uint32_t node_id;
  /// Changes when the process starts.
  uint64_t incarnation_id;
  uint64_t build_memory_bytes;
  const RackLabel& rack;
};

inline proto::NodeLoad measure_load(LoadMeter& meter, ChunkStore& store) {
  proto::NodeLoad load = store.get_disk().get_scheduler().measure_load();
  load.set_active_user_count(static_cast<float>(meter.get_active_user_count()));
  return load;
}

/// Returns the flow that the disk requests of `call` are charged to.
/// Errors: kInvalidArgument for an unknown class.
inline Result<DiskFlow> make_disk_flow(const ServerCall& call, proto::TrafficClass traffic_class) {
  if (!proto::TrafficClass_IsValid(traffic_class)) {
    return make_error(ErrorCode::kInvalidArgument, "unknown traffic_class={}",
                      static_cast<int>(traffic_class));
  }
  return DiskFlow{traffic_class, call.get_peer().name, call.get_connection_id()};
}

}  // namespace fidelis
