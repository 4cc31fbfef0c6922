#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/time.h"
#include "maintenance/placement/chunk_position.h"

namespace fidelis {

struct InventoryChunk {
  ChunkKey key;
  uint64_t generation = 0;
  bool is_corrupt = false;

  auto operator<=>(const InventoryChunk&) const = default;
};

/// One node's copy of a chunk of a given stripe.
struct ChunkCopy {
  uint32_t node_id = 0;
  ChunkPosition position;
  uint32_t version = 0;
  uint64_t generation = 0;
  bool is_corrupt = false;
  /// A job has found that it is of another part writer than the stripe's record.
  bool is_foreign = false;

  /// Whether `tombstone`, which is of the same stripe, has this node and chunk, in any generation.
  bool matches_tombstone(const proto::Tombstone& tombstone) const {
    const proto::ChunkId& chunk_id = tombstone.chunk_id();
    return node_id == tombstone.node_id() && version == chunk_id.version() &&
           position == ChunkPosition{chunk_id.slot_index(), chunk_id.is_secondary()};
  }
};

struct NodeInventory {
  /// Sorted. Kept while the node is unreachable.
  std::vector<InventoryChunk> chunks;
  /// The request for `chunks` was sent after this catalog revision, so a chunk that a record of at
  /// most this revision places on the node is lost if it is absent. -1 before the first answer.
  int64_t revision = -1;
  /// Set while the latest request has failed.
  std::optional<TimePoint> unreachable_since;
  bool is_drained = false;
  /// The node is running, even if it is unreachable.
  bool sends_heartbeats = false;
  /// As on a read-only disk. Its chunks count, but no deletion is due.
  bool refuses_deletions = false;

  bool is_reachable() const { return revision >= 0 && !unreachable_since; }
  bool accepts_deletions() const { return is_reachable() && !refuses_deletions; }
  /// Drained and down, so not expected to return. One that is running must have shown no chunks.
  bool is_retired() const {
    return is_drained && unreachable_since &&
           (!sends_heartbeats || (revision >= 0 && chunks.empty()));
  }
  size_t count_attempt_chunks(uint64_t attempt_id) const;
};

/// What the nodes last reported, by node and by stripe. Not thread-safe.
class InventoryIndex {
 public:
  /// Adds the node on first use. Change its chunks through replace_chunks() only.
  NodeInventory& get_mutable_node(uint32_t node_id) { return nodes_[node_id]; }
  const NodeInventory* find_node(uint32_t node_id) const;
  const std::map<uint32_t, NodeInventory>& get_nodes() const { return nodes_; }

  /// Returns the stripes whose copies changed.
  std::vector<StripeId> replace_chunks(uint32_t node_id, std::vector<InventoryChunk> chunks);

  /// Treats the node's present copy as corrupt although its checksums are valid. Returns false
  /// when it is absent, known to be corrupt, or has been rebuilt after `generation`.
  bool mark_corrupt(uint32_t node_id, const ChunkKey& key, uint64_t generation);

  /// Sets ChunkCopy::is_foreign of the covered copy, until the node reports a change of it.
  void mark_foreign_copy(StripeId stripe_id, const proto::Tombstone& tombstone);
  bool has_foreign_copy(uint32_t node_id, uint64_t attempt_id) const;

  /// Includes the copies on unreachable nodes.
  std::span<const ChunkCopy> get_copies(StripeId stripe_id) const;

 private:
  void remove_copy(uint32_t node_id, const InventoryChunk& chunk);

  std::map<uint32_t, NodeInventory> nodes_;
  std::map<StripeId, std::vector<ChunkCopy>> copies_;
  /// The node, chunk and generation of each mark_corrupt() call.
  std::set<std::tuple<uint32_t, ChunkKey, uint64_t>> marked_copies_;
};

}  // namespace fidelis
