#pragma once

#include <map>
#include <set>
#include <string>

#include "maintenance/placement/stripe_assessment.h"

namespace fidelis {

/// Serialized, since a parsed record takes several times the memory.
struct StripeRecord {
  std::string serialized_stripe;
  int64_t revision = 0;

  proto::Stripe parse_stripe() const;
};

/// Sorts the stripe with the least margin first.
struct StripePriority {
  int margin = 0;
  TransferReason reason = TransferReason::kRepair;
  StripeId stripe_id;

  auto operator<=>(const StripePriority&) const = default;
};

/// The stripe records and node inventories, and the result of comparing them. After a change, only
/// the stripes that it affects are assessed again. Not thread-safe.
class StripeTable {
 public:
  explicit StripeTable(bool spreads_across_batches) : load_(spreads_across_batches) {}

  /// `nodes` are all registered nodes. An unreachable one accepts no chunks.
  void update_nodes(std::vector<PlacementNode> nodes);
  const std::vector<PlacementNode>& get_nodes() const { return nodes_; }
  void update_batch(uint64_t attempt_id, BatchPolicy batch);
  BatchPolicy get_batch(uint64_t attempt_id) const;
  /// Ignores an invalid record, and one that is not newer than the present one.
  void update_stripe(const StripeRecord& record);
  void remove_stripe(StripeId stripe_id);

  /// `chunks` is absent when they have not changed. `revision` is as in NodeInventory.
  void update_inventory(uint32_t node_id, std::optional<std::vector<InventoryChunk>> chunks,
                        int64_t revision);
  void mark_unreachable(uint32_t node_id, TimePoint now);
  void set_sends_heartbeats(uint32_t node_id, bool sends_heartbeats);
  void set_refuses_deletions(uint32_t node_id, bool refuses_deletions);
  /// As InventoryIndex::mark_corrupt().
  bool mark_corrupt(uint32_t node_id, const ChunkKey& key, uint64_t generation);
  /// As InventoryIndex::mark_foreign_copy().
  void mark_foreign_copy(StripeId stripe_id, const proto::Tombstone& tombstone);

  /// Brings the getters below up to date.
  void assess_changes();

  /// The stripes with work to do whose inventories are confirmed.
  const std::set<StripePriority>& get_queue() const { return queue_; }
  /// Takes the stripe out of the queue until it changes or requeue_stripe() is called.
  void dequeue_stripe(StripePriority priority) { queue_.erase(priority); }
  void requeue_stripe(StripeId stripe_id) { changed_stripe_ids_.insert(stripe_id); }
  /// The nodes that must report their inventory again.
  std::vector<uint32_t> list_unconfirmed_nodes() const;
  /// The nodes with a copy that counts in Total::kReplacedCopyCount, and perhaps retired ones.
  std::set<uint32_t> list_replaced_copy_holders() const;
  /// The most slots of a stripe whose erasure waits for a primary's repair, among those with more
  /// slots than there are machines that accept chunks, and too many absent ones to proceed. Zero
  /// without such a stripe.
  uint32_t find_blocked_erasure_slot_count() const;
  const Totals& get_totals() const { return totals_; }
  /// The number of stripes by margin; it holds no zeros.
  const std::map<int, uint64_t>& get_margin_counts() const { return margin_counts_; }
  const std::map<int, uint64_t>& get_rack_margin_counts() const { return rack_margin_counts_; }
  /// Whether none of the stripes that its policy covers has a negative margin.
  bool is_batch_readable(uint64_t attempt_id) const;
  /// Counts the stripes that have a chunk on `stopped_node_ids`, and are unreadable without them.
  size_t count_unreadable_stripes(const std::set<uint32_t>& stopped_node_ids) const;
  /// Returns those from `first_stripe_id` on with a negative margin, and those whose margin counts
  /// an unconfirmed chunk.
  std::set<StripeId> list_possibly_unreadable_stripes(StripeId first_stripe_id) const;
  /// Changes whenever a node starts or ceases to be reachable or to accept chunks, or changes
  /// racks.
  uint64_t get_topology_version() const { return topology_version_; }
  /// The revision of the latest record that replaced chunks with another version, or removed a
  /// sparse slot.
  int64_t get_last_rewrite_revision() const { return last_rewrite_revision_; }

  /// The stripe must be in the table.
  bool has_rack_violation(StripeId stripe_id) const {
    return entries_.at(stripe_id).totals[Total::kRackViolationCount] != 0;
  }
  bool has_weak_chunk(StripeId stripe_id) const {
    return entries_.at(stripe_id).totals[Total::kWeakStripeCount] != 0;
  }
  /// False for a stripe that has been removed.
  bool awaits_drain_or_erasure(StripeId stripe_id) const;
  const StripeRecord* find_record(StripeId stripe_id) const;
  /// Returns the least stripe that is at least `stripe_id`.
  std::optional<StripeId> find_next_stripe(StripeId stripe_id) const;
  StripeAssessment assess_record(const proto::Stripe& stripe, int64_t revision) const;
  const InventoryIndex& get_inventories() const { return inventories_; }
  const LoadModel& get_load() const { return load_; }
  LoadModel& get_mutable_load() { return load_; }

  /// Records that the load model holds `planned_stripe` in place of the record. It does so until
  /// release_load(), whatever the record becomes.
  void reserve_load(const proto::Stripe& planned_stripe);
  void release_load(StripeId stripe_id);

 private:
  struct Entry {
    StripeRecord record;
    /// The recorded locations, for finding a node's stripes without parsing.
    std::vector<uint32_t> node_ids;
    /// As for assess_stripe().
    std::vector<int64_t> chunk_revisions;
    /// The latest assessment, as counted in totals_, the margin counts and queue_.
    Totals totals;
    int margin = 0;
    int rack_margin = 0;
    std::optional<StripePriority> priority;
  };

  void publish_nodes();
  void invalidate_node_stripes();
  void assess_entry(StripeId stripe_id, Entry& entry);
  void retract_assessment(Entry& entry);

  LoadModel load_;
  InventoryIndex inventories_;
  std::vector<PlacementNode> nodes_;
  std::map<uint64_t, BatchPolicy> batches_;
  std::map<StripeId, Entry> entries_;
  std::map<StripeId, proto::Stripe> planned_stripes_;

  std::set<StripeId> changed_stripe_ids_;
  std::set<uint32_t> changed_node_ids_;
  /// By node: the stripes that wait for its next inventory.
  std::map<uint32_t, std::set<StripeId>> unconfirmed_stripes_;

  std::set<StripePriority> queue_;
  Totals totals_;
  std::map<int, uint64_t> margin_counts_;
  std::map<int, uint64_t> rack_margin_counts_;
  std::vector<uint32_t> accepting_node_ids_;
  uint64_t topology_version_ = 0;
  int64_t last_rewrite_revision_ = 0;
};

}  // namespace fidelis
