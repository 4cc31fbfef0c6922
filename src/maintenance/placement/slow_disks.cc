#include "maintenance/placement/slow_disks.h"

#include <algorithm>
#include <utility>

namespace fidelis {
namespace {

/// These bound the leader's work for a disk whose chunks have no target.
constexpr Duration kEvacuationInterval = 200ms;
constexpr size_t kMaxExaminedChunkCount = 128;

}  // namespace

bool SlowDisks::update_nodes(const std::set<uint32_t>& slow_node_ids, TimePoint now) {
  now_ = now;
  for (const uint32_t node_id : slow_node_ids) {
    disks_.try_emplace(node_id, Disk{now, now + kEvacuationDelay});
    if (const auto entry = refill_times_.find(node_id); entry != refill_times_.end())
      entry->second = now + kRefillDelay;
  }
  bool has_recovered_disk = false;
  std::erase_if(disks_, [&](const auto& entry) {
    if (slow_node_ids.contains(entry.first)) return false;
    has_recovered_disk |= !refill_times_.contains(entry.first);
    return true;
  });
  return std::erase_if(refill_times_, [&](const auto& entry) { return now >= entry.second; }) > 0 ||
         has_recovered_disk;
}

bool SlowDisks::is_slow(uint32_t node_id) const {
  const auto disk = disks_.find(node_id);
  return disk != disks_.end() && now_ >= disk->second.start_time + kDemandDelay;
}

bool SlowDisks::is_excluded_from_rebalancing(uint32_t node_id) const {
  return disks_.contains(node_id) || refill_times_.contains(node_id);
}

void SlowDisks::record_move(uint32_t node_id) {
  refill_times_[node_id] = now_ + kRefillDelay;
  Disk& disk = disks_.at(node_id);
  if (!std::exchange(disk.has_lost_chunk, true))
    disk.next_evacuation_time = std::min(disk.next_evacuation_time, now_);
}

std::vector<ChunkKey> SlowDisks::take_evacuated_chunks(const InventoryIndex& inventories) {
  std::vector<ChunkKey> keys;
  for (auto& [node_id, disk] : disks_) {
    const NodeInventory* const inventory = inventories.find_node(node_id);
    if (inventory == nullptr || !inventory->is_reachable() || now_ < disk.next_evacuation_time)
      continue;
    disk.next_evacuation_time = now_ + kEvacuationInterval;
    const auto& chunks = inventory->chunks;
    for (size_t count = 0; count < std::min(chunks.size(), kMaxExaminedChunkCount); ++count) {
      const ChunkKey& key = chunks[disk.next_chunk_index++ % chunks.size()].key;
      if (key.is_secondary || is_sparse_slot_index(key.slot_index)) keys.push_back(key);
    }
  }
  return keys;
}

}  // namespace fidelis
