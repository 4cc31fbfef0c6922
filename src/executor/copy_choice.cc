#include "executor/copy_choice.h"

#include <algorithm>
#include <unordered_map>

namespace fidelis {

std::vector<bool> choose_balanced_copies(std::span<const CopyNodeIds> chunks) {
  struct Node {
    std::vector<size_t> chunk_indexes;
    /// The chunk whose search reached this node last.
    size_t search_index = SIZE_MAX;
    /// The chunk that would move here, and the node that it would leave, if any.
    size_t incoming_index = 0;
    Node* previous = nullptr;
  };
  std::unordered_map<uint32_t, Node> nodes;
  size_t max_chunk_count = 1;
  std::vector<Node*> reached_nodes;
  for (size_t index = 0; index < chunks.size(); ++index) {
    // A breadth-first search for a node under the maximum, along the chunks that could move.
    reached_nodes.clear();
    const auto reach_copies = [&](size_t chunk_index, Node* previous) {
      for (const uint32_t node_id : chunks[chunk_index]) {
        if (node_id == 0 || nodes[node_id].search_index == index) continue;
        Node& node = nodes[node_id];
        node.search_index = index;
        node.incoming_index = chunk_index;
        node.previous = previous;
        reached_nodes.push_back(&node);
      }
    };
    reach_copies(index, nullptr);
    if (reached_nodes.empty()) continue;
    Node* target = nullptr;
    for (size_t position = 0; target == nullptr && position < reached_nodes.size(); ++position) {
      Node* const node = reached_nodes[position];
      if (node->chunk_indexes.size() < max_chunk_count) {
        target = node;
      } else {
        for (const size_t chunk_index : node->chunk_indexes) reach_copies(chunk_index, node);
      }
    }
    if (target == nullptr) {
      ++max_chunk_count;
      target = reached_nodes.front();
    }
    for (; target != nullptr; target = target->previous) {
      target->chunk_indexes.push_back(target->incoming_index);
      if (target->previous != nullptr)
        std::erase(target->previous->chunk_indexes, target->incoming_index);
    }
  }
  std::vector<bool> uses_replica(chunks.size());
  for (const auto& [node_id, node] : nodes) {
    for (const size_t index : node.chunk_indexes) uses_replica[index] = chunks[index][0] != node_id;
  }
  return uses_replica;
}

}  // namespace fidelis
