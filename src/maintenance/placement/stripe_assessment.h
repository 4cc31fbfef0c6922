#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <vector>

#include "maintenance/placement/inventory_index.h"
#include "maintenance/placement/load_model.h"
#include "model/sparse_layout.h"

namespace fidelis {

/// With this margin or less, a repair waits neither for a node to return nor for other work. It
/// waits for a whole rack only while the stripe would survive the loss of another.
inline constexpr int kUrgentMargin = 1;

/// The quantities that `status` sums over all stripes.
enum class Total : uint8_t {
  kChunkCount,
  kLaggingChunkCount,
  kLaggingBytes,
  kMissingChunkCount,
  kMissingBytes,
  kCorruptChunkCount,
  kDrainingChunkCount,
  kSampleMajorBytes,
  kPositionMajorBytes,
  kSitePrimaryBytes,
  kSiteReplicaBytes,
  kParityBytes,
  kSparseBytes,
  kUnerasedStripeCount,
  /// Copies of other versions than the current one, on any node.
  kReplacedCopyCount,
  /// Tombstones that a reachable node has yet to apply.
  kDueTombstoneCount,
  /// Stripes that violate a rack constraint.
  kRackViolationCount,
  /// Stripes with a need of TransferReason::kMargin.
  kWeakStripeCount,
  kEnd,
};

class Totals {
 public:
  int64_t& operator[](Total total) { return values_[static_cast<size_t>(total)]; }
  int64_t operator[](Total total) const { return values_[static_cast<size_t>(total)]; }
  void add_totals(const Totals& other, int64_t factor) {
    for (size_t index = 0; index < values_.size(); ++index) {
      values_[index] += factor * other.values_[index];
    }
  }

 private:
  std::array<int64_t, static_cast<size_t>(Total::kEnd)> values_{};
};

/// In order of priority among stripes of equal margin.
enum class TransferReason : uint8_t {
  kRepair,
  kErasure,
  /// The first build of a sparse slot's chunk. Any work on one has this priority.
  kSparse,
  /// The first build of a secondary.
  kTransposition,
  kDrain,
  /// Moves a chunk to a rack of a lower RackCost.
  kRack,
  /// Moves a secondary off a machine on which it adds no margin, or else that machine's parity.
  kMargin,
  /// Builds a position-major chunk of the latest format beside the earlier one.
  kUpgrade,
  kRebalance,
  /// Moves a secondary off a slow disk.
  kSlowDisk,
};

struct ChunkNeed {
  ChunkPosition position;
  TransferReason reason = TransferReason::kRepair;
  /// The chunk's node is unreachable and may return. The repair waits for the grace period.
  std::optional<TimePoint> unreachable_since;
  /// The chunk is a primary of an open ingest, and lost or one of over 3 in a rack; or its stripe
  /// survives a rack only with the second layout. The commit waits for the transfer.
  bool blocks_commit = false;
  /// As in proto::BuildChunkRequest. Only the scheduler sets it.
  bool is_demanded = false;
  /// A drain awaits this repair.
  bool has_drained_node = false;
};

struct BatchPolicy {
  bool is_committed = false;
  uint32_t withdrawn_sample_count = 0;
  uint32_t erased_info_key_count = 0;
  /// No deletion of a copy with ChunkCopy::is_foreign is due.
  bool keeps_foreign_copies = false;
  /// The default until the batch is committed.
  SparseLayout sparse_layout = {};
  /// TransferReason::kUpgrade applies.
  bool upgrades_chunks = false;
  /// The other stripes are a restripe's, or replaced by one. They get the default policy.
  uint32_t first_stripe_index = 0;
  uint32_t end_stripe_index = UINT32_MAX;

  bool covers_stripe(uint32_t stripe_index) const {
    return stripe_index >= first_stripe_index && stripe_index < end_stripe_index;
  }
  bool operator==(const BatchPolicy&) const = default;
};

/// The differences between one stripe record and the inventories.
struct StripeAssessment {
  /// As compute_margin().
  int margin = 0;
  /// The same for whole racks.
  int rack_margin = 0;
  Totals totals;
  /// Primaries first; the moves for racks and margin last.
  std::vector<ChunkNeed> needs;
  /// Those of the sparse slots, by slot. They wait for the stripe's erasure.
  std::vector<ChunkNeed> sparse_needs;
  /// For each chunk that cannot be read at its recorded location: a node with an unrecorded intact
  /// copy, else 0.
  std::map<ChunkPosition, uint32_t> substitute_node_ids;
  /// Due on reachable nodes; some may not be in the record yet. While lacks_primary(), only
  /// those of replaced versions are due, and only with `omits_absent_primaries`.
  std::vector<proto::Tombstone> tombstones;
  /// Intact copies of chunks that are readable elsewhere, on undrained nodes. `tombstones` has
  /// them.
  std::vector<ChunkCopy> surplus_copies;
  /// Those that BatchPolicy::keeps_foreign_copies applies to.
  std::vector<ChunkCopy> foreign_copies;
  /// Nodes whose inventory disagrees with the record but is older. Nothing may be done to the
  /// stripe until they have answered again.
  std::vector<uint32_t> unconfirmed_node_ids;
  /// Up to 3 primaries are absent, and no machine is free for them. An erasure then proceeds
  /// without those.
  bool omits_absent_primaries = false;

  size_t count_absent_primaries() const {
    return std::ranges::count_if(substitute_node_ids,
                                 [](const auto& entry) { return !entry.first.is_secondary; });
  }
  bool lacks_primary() const { return count_absent_primaries() != 0; }
  bool needs_erasure() const { return totals[Total::kUnerasedStripeCount] != 0; }
  bool has_work() const {
    return !needs.empty() || !sparse_needs.empty() || !tombstones.empty() || needs_erasure();
  }
};

/// Returns the chunk's index in the `chunk_revisions` of assess_stripe(), which are those of the
/// first record with its present node, version and generation.
inline size_t get_chunk_revision_index(ChunkPosition position) {
  return (2 * position.slot_index) + (position.is_secondary ? 1 : 0);
}
bool has_same_copy(const proto::Stripe& stripe, const proto::Stripe& other, ChunkPosition position);

/// False for a copy that counts in Total::kReplacedCopyCount.
bool is_current_version(const proto::Stripe& stripe, const ChunkCopy& copy);

/// `revision` is the record's. `load` must know the stripe's nodes. The margins leave out the
/// chunks on `stopped_node_ids`. `earlier_stripe` is a record of the stripe that preceded every
/// reachable node's inventory, so a chunk that has not changed since is never unconfirmed.
/// Nor is one whose node's inventory is as recent as its element of `chunk_revisions`.
StripeAssessment assess_stripe(const proto::Stripe& stripe, int64_t revision, BatchPolicy batch,
                               const InventoryIndex& inventories, const LoadModel& load,
                               const std::set<uint32_t>& stopped_node_ids = {},
                               const proto::Stripe* earlier_stripe = nullptr,
                               std::span<const int64_t> chunk_revisions = {});

}  // namespace fidelis
