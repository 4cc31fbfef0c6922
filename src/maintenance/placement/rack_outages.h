#pragma once

#include <map>

#include "maintenance/placement/inventory_index.h"
#include "maintenance/placement/load_model.h"

namespace fidelis {

struct RackOutageOptions {
  /// How long the chunks of a rack that is down wait for it.
  Duration grace_period = 30min;
  /// The fraction of such a rack's bytes that scans can have rebuilt at first. With 1, every
  /// restart of a small, busy cluster rebuilds its position-major layout
  /// (journal/rack-placement.md).
  double demand_fraction = 0.04;
};

/// Tracks the labelled racks in which 3/4 of the undrained nodes are unreachable. The cause is
/// then power or a switch, and the disks are likely to return. Not thread-safe.
class RackOutages {
 public:
  /// `machine_grace_period` is how long RackOutageOptions::demand_fraction applies, and how long a
  /// node may stay down after its rack has returned.
  RackOutages(RackOutageOptions options, Duration machine_grace_period)
      : options_(options), machine_grace_period_(machine_grace_period) {}

  void update_state(const LoadModel& load, const InventoryIndex& inventories, TimePoint now);

  /// Returns TimePoint::min() for a node that has not failed with its rack.
  TimePoint get_grace_end_time(uint32_t node_id) const;
  /// Whether scans can have `size_bytes` of the node's chunks rebuilt.
  bool allows_demand(uint32_t node_id, uint64_t size_bytes, TimePoint now) const;
  void record_demand(uint32_t node_id, uint64_t size_bytes);

 private:
  struct Outage {
    TimePoint start_time;
    double remaining_demand_bytes = 0;
  };
  struct FailedNode {
    uint32_t rack_index = 0;
    TimePoint grace_end_time;
  };

  const RackOutageOptions options_;
  const Duration machine_grace_period_;
  /// By node ID.
  std::map<uint32_t, FailedNode> failed_nodes_;
  /// By rack index, for the racks of `failed_nodes_`.
  std::map<uint32_t, Outage> outages_;
};

}  // namespace fidelis
