#pragma once

#include <map>
#include <mutex>
#include <set>

#include "operators/tile_counts.h"
#include "query/count/allele_count.h"
#include "query/count/batch_query.h"

namespace fidelis {

/// Has the nodes count sites and derivations. A tile is counted by the node of either of
/// its chunks, or else scanned and counted here. Thread-safe.
class NodeCounter {
 public:
  /// `snapshot` is that of `request`, and lists the tile slots.
  /// All arguments must outlive the counter.
  NodeCounter(RpcClient& rpc_client, ScanClient& scan_client, const ScanRequest& request,
              const ScanSnapshot& snapshot, bool lists_carriers);

  /// Takes and returns one element per batch. Blocks.
  Result<std::vector<BatchCounts>> count_batches(std::span<const BatchQuery> queries);

  CountStats get_stats() const;

 private:
  struct BatchTiles {
    CallFields fields;
    std::vector<FieldId> field_ids;
    /// Whether the position-major chunks hold all of them.
    bool is_position_major = false;
    /// By site group and sample group.
    std::map<std::pair<uint32_t, uint32_t>, const proto::LocatedSlot*> slots;
  };
  /// Consecutive selected samples of a batch.
  struct SampleRange {
    size_t batch_index = 0;
    uint32_t first_sample_index = 0;
    uint32_t sample_count = 0;
  };
  struct TileCall;

  Status add_tile_calls(size_t batch_index, const CountTask& task, std::vector<TileCall>& calls);
  /// Sends the request to the next usable node, if one is left.
  void start_next_attempt(TileCall& call);
  Result<proto::CountTileResponse> wait_for_response(TileCall& call);
  Status finish_call(TileCall& call, BatchCounts& counts);
  Result<std::unique_ptr<Scan>> open_segment_scan(const SampleRange& samples,
                                                  const SiteSegment& segment);
  /// Scans the cells of `task` and counts them here; its sites only if `is_tile_task` holds.
  Status count_by_scan(const SampleRange& samples, const CountTask& task, bool is_tile_task,
                       BatchCounts& counts);
  Status count_spanning_task(size_t batch_index, const CountTask& task, BatchCounts& counts);

  RpcClient& rpc_client_;
  ScanClient& scan_client_;
  const ScanRequest& request_;
  const ScanSnapshot& snapshot_;
  const bool lists_carriers_;
  std::vector<BatchTiles> batches_;
  std::map<uint32_t, std::string> node_addresses_;

  mutable std::mutex mutex_;
  std::set<uint32_t> failed_node_ids_;
  CountStats stats_;
};

}  // namespace fidelis
