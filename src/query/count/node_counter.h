#pragma once

#include <map>
#include <mutex>
#include <set>

#include "operators/tile_counts.h"
#include "query/count/allele_count.h"
#include "query/count/scan_counter.h"

namespace fidelis {

/// Has the nodes count the sites of a site-only scan. A tile is counted by the node of either of
/// its chunks, or else scanned and counted here. Thread-safe.
class NodeCounter {
 public:
  /// `snapshot` is that of `request`, and lists the tile slots.
  /// All arguments must outlive the counter.
  NodeCounter(RpcClient& rpc_client, ScanClient& scan_client, const ScanRequest& request,
              const ScanSnapshot& snapshot, bool lists_carriers);

  /// Returns, for each batch, the counts of its sites in all `blocks`. Carriers index
  /// ScanBatch::sample_indexes, in ascending order. Blocks.
  Result<std::vector<GenotypeCounts>> count_blocks(std::span<const RowBlock> blocks);

  CountStats get_stats() const;

 private:
  struct BatchTiles {
    /// Absent when the batch does not define GT.
    std::optional<FieldId> genotype_field_id;
    /// By site group and sample group.
    std::map<std::pair<uint32_t, uint32_t>, const proto::LocatedSlot*> slots;
    /// By site group.
    std::map<uint32_t, const proto::LocatedSlot*> site_slots;
  };
  struct TileCall;

  Status add_tile_calls(size_t batch_index, const SiteSegment& segment,
                        std::vector<TileCall>& calls);
  /// Sends the request to the next usable node, if one is left.
  void start_next_attempt(TileCall& call);
  Result<proto::CountTileResponse> wait_for_response(TileCall& call);
  Status finish_call(TileCall& call, GenotypeCounts& counts);
  Result<std::unique_ptr<Scan>> open_tile_scan(const TileCall& call);
  Status count_by_scan(const TileCall& call, GenotypeCounts& counts);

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
