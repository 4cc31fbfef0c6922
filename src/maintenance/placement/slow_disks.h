#pragma once

#include <map>
#include <set>
#include <vector>

#include "maintenance/placement/inventory_index.h"

namespace fidelis {

/// Decides when secondaries leave slow disks. Those of a dead node are rebuilt, so a slow disk
/// that kept its own would cost scans more (journal/slow-disks.md). Not thread-safe.
class SlowDisks {
 public:
  /// A disk that has been slow for this long loses the secondaries that scans avoid.
  static constexpr Duration kDemandDelay = 2s;
  /// After this long, or after the first of those, it loses all of them.
  static constexpr Duration kEvacuationDelay = 20s;
  /// A disk that has lost a chunk is refilled once it has not been slow for this long.
  static constexpr Duration kRefillDelay = 60s;

  /// Returns whether is_excluded_from_rebalancing() has become false for a node.
  bool update_nodes(const std::set<uint32_t>& slow_node_ids, TimePoint now);
  /// Whether the disk has been slow for kDemandDelay.
  bool is_slow(uint32_t node_id) const;
  /// Needs no kDemandDelay, since a new leader would refill the disk meanwhile.
  bool is_excluded_from_rebalancing(uint32_t node_id) const;
  void record_move(uint32_t node_id);

  /// Returns the next few secondaries and sparse chunks of each disk that is to lose all of them.
  std::vector<ChunkKey> take_evacuated_chunks(const InventoryIndex& inventories);

 private:
  struct Disk {
    TimePoint start_time;
    TimePoint next_evacuation_time;
    /// In its inventory.
    size_t next_chunk_index = 0;
    bool has_lost_chunk = false;
  };

  std::map<uint32_t, Disk> disks_;
  /// Of the disks that have lost a chunk.
  std::map<uint32_t, TimePoint> refill_times_;
  TimePoint now_;
};

}  // namespace fidelis
