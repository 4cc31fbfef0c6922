#pragma once

#include <optional>
#include <span>

#include "base/mutex.h"
#include "catalog/coordinator_context.h"
#include "maintenance/placement/stripe_placer.h"
#include "proto/maintenance.pb.h"

namespace fidelis {

/// A node accepts chunks if it is live and writable, and its machine is not drained. A machine has
/// the rack of its live nodes, or else of its latest record, since a node that is down keeps its
/// former label.
std::vector<PlacementNode> make_placement_nodes(std::span<const NodeStatus> nodes,
                                                const CatalogSnapshot& snapshot);

/// Returns the nodes of drained machines on which `stripe` places a primary.
std::vector<uint32_t> list_drained_holders(const CatalogSnapshot& snapshot,
                                           const proto::Stripe& stripe);

/// Has the maintenance leader answer `request`, so that concurrent ingests see each other's
/// unrecorded stripes. Returns nothing when this coordinator should answer: it is the leader, or
/// the leader is slow or refuses.
std::optional<proto::PlaceStripeResponse> forward_placement(const CoordinatorContext& context,
                                                            proto::PlaceStripeRequest request);

/// Places the stripes of ingests, on any coordinator, from the cached catalog and the heartbeats.
/// Thread-safe.
class ClusterPlacer {
 public:
  ClusterPlacer(Catalog& catalog, const NodeRegistry& registry)
      : catalog_(catalog), registry_(registry) {}

  /// As StripePlacer::place_primaries(), where the nodes of drained machines count as failed.
  /// Errors: also kFailedPrecondition when drains have left no room for so wide a stripe.
  Status place_primaries(proto::Stripe& stripe, std::span<const uint32_t> failed_node_ids);

  /// Of the registered machines that are not drained, live or not.
  StripeCapacity measure_capacity() const;

  /// Returns the k of a new ingest or restripe. If too few machines are writable for that, the
  /// restripe of a batch that `awaits_erasure` gets the k of the writable ones.
  uint32_t choose_data_slot_count(bool awaits_erasure = false) const;

  /// As check_writable_capacity(), for that k.
  Status check_ingest_capacity(size_t min_slot_count = 0, bool awaits_erasure = false) const;

 private:
  std::vector<PlacementNode> list_placement_nodes() const;
  /// Also sets PlacementNode::is_vacant.
  std::vector<PlacementNode> list_ingest_nodes(bool awaits_erasure) const;
  void update_placer() const FIDELIS_REQUIRES(mutex_);

  Catalog& catalog_;
  const NodeRegistry& registry_;
  mutable Mutex mutex_;
  /// The catalog as `placer_` knows it.
  mutable SnapshotPointer snapshot_ FIDELIS_GUARDED_BY(mutex_) =
      std::make_shared<CatalogSnapshot>();
  mutable StripePlacer placer_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace fidelis
