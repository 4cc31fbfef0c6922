#pragma once

#include <map>
#include <set>

#include "maintenance/inventory_poller.h"

namespace fidelis {

/// Deletes the chunks of aborted attempts and withdrawn batches from each node that reports one.
/// Their BatchRecord is the tombstone, and it is final, so these deletions need no fence. Use it on
/// the thread that runs `events`.
class AttemptCollector {
 public:
  AttemptCollector(RpcClient& rpc_client, EventQueue& events, const InventoryIndex& inventories,
                   InventoryPoller& poller)
      : events_(events), inventories_(inventories), poller_(poller), calls_(rpc_client) {}

  void add_removed_attempt(uint64_t attempt_id) {
    has_new_attempt_ |= removed_attempt_ids_.insert(attempt_id).second;
  }
  /// Brings the other methods up to date with the attempts and the inventories.
  void update_remainders(std::span<const uint32_t> changed_node_ids);
  void start_deletions(const CatalogSnapshot& snapshot);

  /// Includes unreachable nodes as last seen, unless they are retired.
  uint64_t count_remaining_chunks() const;
  bool has_due_deletion() const;

 private:
  struct Remainder {
    proto::DeleteChunksRequest request;
    uint64_t chunk_count = 0;
  };

  void check_node(uint32_t node_id);

  EventQueue& events_;
  const InventoryIndex& inventories_;
  InventoryPoller& poller_;
  std::set<uint64_t> removed_attempt_ids_;
  /// By node; only those with something to delete.
  std::map<uint32_t, Remainder> remainders_;
  /// By node: when the next request may start.
  std::map<uint32_t, TimePoint> request_times_;
  bool has_new_attempt_ = false;
  CallGroup calls_;
};

}  // namespace fidelis
