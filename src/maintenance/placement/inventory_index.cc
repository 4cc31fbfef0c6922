#include "maintenance/placement/inventory_index.h"

#include <algorithm>

namespace fidelis {
namespace {

StripeId get_stripe_id(const InventoryChunk& chunk) {
  return {chunk.key.attempt_id, chunk.key.stripe_index};
}

ChunkPosition get_position(const InventoryChunk& chunk) {
  return {chunk.key.slot_index, chunk.key.is_secondary};
}

std::vector<InventoryChunk> subtract_chunks(const std::vector<InventoryChunk>& minuend,
                                            const std::vector<InventoryChunk>& subtrahend) {
  std::vector<InventoryChunk> difference;
  std::ranges::set_difference(minuend, subtrahend, std::back_inserter(difference));
  return difference;
}

}  // namespace

size_t NodeInventory::count_attempt_chunks(uint64_t attempt_id) const {
  return std::ranges::equal_range(chunks, attempt_id, {},
                                  [](const InventoryChunk& chunk) { return chunk.key.attempt_id; })
      .size();
}

const NodeInventory* InventoryIndex::find_node(uint32_t node_id) const {
  const auto found = nodes_.find(node_id);
  return found == nodes_.end() ? nullptr : &found->second;
}

std::vector<StripeId> InventoryIndex::replace_chunks(uint32_t node_id,
                                                     std::vector<InventoryChunk> chunks) {
  for (InventoryChunk& chunk : chunks) {
    chunk.is_corrupt |= marked_copies_.contains({node_id, chunk.key, chunk.generation});
  }
  std::ranges::sort(chunks);
  NodeInventory& node = nodes_[node_id];
  std::vector<StripeId> changed_stripe_ids;
  for (const InventoryChunk& chunk : subtract_chunks(node.chunks, chunks)) {
    remove_copy(node_id, chunk);
    changed_stripe_ids.push_back(get_stripe_id(chunk));
  }
  for (const InventoryChunk& chunk : subtract_chunks(chunks, node.chunks)) {
    copies_[get_stripe_id(chunk)].push_back(
        {node_id, get_position(chunk), chunk.key.version, chunk.generation, chunk.is_corrupt});
    changed_stripe_ids.push_back(get_stripe_id(chunk));
  }
  node.chunks = std::move(chunks);
  return changed_stripe_ids;
}

bool InventoryIndex::mark_corrupt(uint32_t node_id, const ChunkKey& key, uint64_t generation) {
  const std::vector<InventoryChunk>& chunks = nodes_[node_id].chunks;
  const auto chunk = std::ranges::lower_bound(chunks, key, {}, &InventoryChunk::key);
  if (chunk == chunks.end() || chunk->key != key || chunk->is_corrupt) return false;
  if (chunk->generation > generation) return false;
  marked_copies_.emplace(node_id, key, chunk->generation);
  replace_chunks(node_id, chunks);
  return true;
}

void InventoryIndex::mark_foreign_copy(StripeId stripe_id, const proto::Tombstone& tombstone) {
  const auto stripe = copies_.find(stripe_id);
  if (stripe == copies_.end()) return;
  for (ChunkCopy& copy : stripe->second) {
    copy.is_foreign |=
        copy.matches_tombstone(tombstone) && copy.generation <= tombstone.generation();
  }
}

bool InventoryIndex::has_foreign_copy(uint32_t node_id, uint64_t attempt_id) const {
  for (auto stripe = copies_.lower_bound({attempt_id, 0});
       stripe != copies_.end() && stripe->first.attempt_id == attempt_id; ++stripe) {
    for (const ChunkCopy& copy : stripe->second) {
      if (copy.is_foreign && copy.node_id == node_id) return true;
    }
  }
  return false;
}

std::span<const ChunkCopy> InventoryIndex::get_copies(StripeId stripe_id) const {
  const auto found = copies_.find(stripe_id);
  return found == copies_.end() ? std::span<const ChunkCopy>() : found->second;
}

void InventoryIndex::remove_copy(uint32_t node_id, const InventoryChunk& chunk) {
  const auto stripe = copies_.find(get_stripe_id(chunk));
  if (stripe == copies_.end()) return;
  std::erase_if(stripe->second, [&](const ChunkCopy& copy) {
    return copy.node_id == node_id && copy.position == get_position(chunk) &&
           copy.version == chunk.key.version;
  });
  if (stripe->second.empty()) copies_.erase(stripe);
}

}  // namespace fidelis
