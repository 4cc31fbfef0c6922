#pragma once

#include <array>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "maintenance/placement/chunk_position.h"
#include "maintenance/placement/stripe_capacity.h"

namespace fidelis {

/// Concurrent scans in one direction read one layout, and are as fast as the node with the most
/// of it. Both directions read the site chunks. So each class is balanced by itself.
enum ChunkClass : uint8_t {
  kSampleMajorClass,
  kPositionMajorClass,
  kSiteClass,
  kParityClass,
  kSparseClass,
  kCountsClass,
  kChunkClassCount
};

ChunkClass get_chunk_class(const proto::Stripe& stripe, ChunkPosition position);

struct NodeLoad {
  uint32_t node_id = 0;
  /// Below get_machine_count(). A node that is not registered counts as a machine of its own.
  uint32_t machine_index = 0;
  /// Below get_rack_count(). A machine without a label counts as a rack of its own.
  uint32_t rack_index = 0;
  bool has_rack_label = false;
  bool accepts_chunks = false;
  uint64_t available_bytes = 0;
  uint64_t stored_bytes = 0;
  uint64_t chunk_count = 0;
  std::array<uint64_t, kChunkClassCount> class_bytes{};
};

/// The bytes on each node: in total, by sample group and by genomic interval. An update costs time
/// in proportion to the chunks that it moves. Not thread-safe.
class LoadModel {
 public:
  /// The start and the exclusive end of an interval.
  using Bounds = std::pair<uint64_t, uint64_t>;

  /// Without `spreads_across_batches`, secondaries are balanced within each batch only.
  explicit LoadModel(bool spreads_across_batches = true)
      : spreads_across_batches_(spreads_across_batches) {}

  /// Nodes that `nodes` omits accept no chunks. Returns whether a label has changed, or the
  /// capacity of a labelled cluster.
  bool update_nodes(std::span<const PlacementNode> nodes);
  /// `previous` is empty for a new stripe, and `current` for a deleted one.
  void update_stripe(const proto::Stripe& previous, const proto::Stripe& current);
  /// Sets the chunk's node_id in `stripe`, which the model must hold; 0 removes the chunk.
  void move_chunk(proto::Stripe& stripe, ChunkPosition position, uint32_t node_id);

  /// Returns, for each element of get_nodes(), the bytes that a scan reads from that node when it
  /// reads this chunk: those of the sample group for a primary, and for a secondary or a sparse
  /// slot those of its intervals in all batches, mostly as if they were all as dense as at the
  /// node's densest position. Zeros for parity.
  std::vector<double> compute_scan_bytes(const proto::Stripe& stripe, ChunkPosition position) const;

  std::span<const NodeLoad> get_nodes() const { return nodes_; }
  /// The node must be registered or hold a chunk of a stripe that the model has seen.
  uint32_t get_node_index(uint32_t node_id) const { return node_indexes_.at(node_id); }
  const NodeLoad& get_node(uint32_t node_id) const { return nodes_[get_node_index(node_id)]; }
  size_t get_machine_count() const { return machine_indexes_.size(); }
  /// Whether a stripe with both layouts must survive any 4 losses.
  bool promises_four_losses() const {
    constexpr size_t kMinFourLossMachineCount = 37;
    return undrained_machine_count_ >= kMinFourLossMachineCount;
  }
  /// Includes the racks that machines have left.
  size_t get_rack_count() const { return rack_count_; }
  /// All zeros without labels.
  const StripeCapacity& get_capacity() const { return capacity_; }
  /// These two are over the nodes that accept chunks.
  double compute_mean(const std::function<uint64_t(const NodeLoad&)>& get_bytes) const;
  double compute_mean_stored_bytes() const;
  /// The mean size of the chunk that a stored byte is in, so small chunks hardly count.
  double compute_typical_chunk_bytes() const;

 private:
  struct Share {
    uint32_t node_index;
    /// A float halves the memory of 12 M shares; placement needs no more precision.
    float size_bytes;

    bool operator==(const Share&) const = default;
  };
  using Shares = std::vector<Share>;
  /// The attempt and the sample group; a batch's site chunks form one more group.
  using GroupKey = std::pair<uint64_t, uint32_t>;
  /// The attempt, or 0 for all batches; the class that a scan reads; and the contig.
  using ContigKey = std::tuple<uint64_t, ChunkClass, std::string>;
  struct ContigLoad {
    std::map<Bounds, Shares> intervals;
    uint64_t max_length = 0;
  };

  std::vector<double> compute_region_bytes(const proto::Stripe& stripe,
                                           ChunkPosition position) const;
  /// Adds each node's bytes within `bounds`, and raises its peak to its most bytes per base there.
  static void sweep_interval(const ContigLoad& contig, Bounds bounds,
                             std::span<double> overlap_bytes, std::span<double> peak_densities);
  uint32_t register_node(uint32_t node_id);
  uint32_t register_machine(const std::string& machine);
  uint32_t register_rack(const std::string& machine, const std::string& rack);
  ContigKey make_contig_key(const proto::Stripe& stripe, ChunkPosition position,
                            const proto::Interval& interval) const;
  /// Calls `visit(shares, share)` for each list that counts the chunk. A secondary's bytes are
  /// divided among its intervals by their lengths.
  template <typename Visitor>
  void visit_shares(const proto::Stripe& stripe, ChunkPosition position, Visitor visit);
  void add_chunk(const proto::Stripe& stripe, ChunkPosition position);
  void remove_chunk(const proto::Stripe& stripe, ChunkPosition position);

  const bool spreads_across_batches_;
  std::vector<NodeLoad> nodes_;
  double squared_size_sum_ = 0;
  std::unordered_map<uint32_t, uint32_t> node_indexes_;
  std::unordered_map<std::string, uint32_t> machine_indexes_;
  /// By label, and by the name of a machine without one.
  std::unordered_map<std::string, uint32_t> labelled_rack_indexes_;
  std::unordered_map<std::string, uint32_t> unlabelled_rack_indexes_;
  uint32_t rack_count_ = 0;
  size_t undrained_machine_count_ = 0;
  StripeCapacity capacity_;
  std::map<GroupKey, Shares> groups_;
  std::map<ContigKey, ContigLoad> contigs_;
};

}  // namespace fidelis
