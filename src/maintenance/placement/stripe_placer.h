#pragma once

#include <functional>
#include <map>
#include <span>

#include "maintenance/placement/load_model.h"

namespace fidelis {

/// Places the primaries of new stripes, from the load of the recorded ones. Not thread-safe.
class StripePlacer {
 public:
  /// `nodes` are all registered nodes, dead ones included.
  void update_nodes(std::span<const PlacementNode> nodes);

  /// Accounts for a change of one stripe record. `previous` is empty for a new record, and
  /// `current` for a deleted one.
  void update_stripe(const proto::Stripe& previous, const proto::Stripe& current);

  /// Assigns a node and a new generation to each primary whose node_id is 0 or in
  /// `failed_node_ids`, so that all primaries are on distinct machines, and with 7 racks at most 3
  /// in each rack. The stripe counts as load until update_stripe() reports its record. Errors:
  /// kUnavailable with too few machines; kResourceExhausted with too little disk space.
  Status place_primaries(proto::Stripe& stripe, std::span<const uint32_t> failed_node_ids);

  /// Removes the load of the stripes that were placed but not recorded, for each attempt that
  /// `has_ended`.
  void forget_unrecorded_stripes(const std::function<bool(uint64_t attempt_id)>& has_ended);

  const LoadModel& get_load() const { return load_; }

 private:
  void forget_unrecorded_stripe(StripeId stripe_id);

  LoadModel load_;
  /// Placed but not yet recorded. They keep concurrent stripes apart.
  std::map<StripeId, proto::Stripe> unrecorded_stripes_;
};

}  // namespace fidelis
