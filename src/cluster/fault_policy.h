#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "cluster/topology.h"

namespace fidelis {

/// The cluster tolerates the loss of any this many machines.
inline constexpr size_t kToleratedLossCount = 3;
/// With this many labelled racks, it tolerates the loss of one whole rack instead.
inline constexpr size_t kMinTolerantRackCount = 2 * kToleratedLossCount + 1;

/// Which simultaneous failures the cluster must survive (docs/reference/guarantees.md).
class FaultPolicy {
 public:
  explicit FaultPolicy(Topology topology = {}) : topology_(std::move(topology)) {}

  const Topology& get_topology() const { return topology_; }
  bool tolerates_rack_loss() const { return topology_.get_racks().size() >= kMinTolerantRackCount; }

  /// Whether the promises hold while all of `failed_machines` are down.
  bool is_tolerated(const MachineSet& failed_machines) const;
  /// Whether one of `holders` survives every tolerated failure.
  bool is_durable(const MachineSet& holders) const { return !is_tolerated(holders); }

  /// Counts the racks of `machines`. Each machine without a label counts as one.
  size_t count_racks(const MachineSet& machines) const;
  /// Returns `count` of the distinct `candidates`, or all if they are fewer. Each next one is the
  /// first candidate in a rack that has the fewest of those selected before it.
  std::vector<std::string> select_replicas(std::span<const std::string> candidates,
                                           size_t count) const;

 private:
  Topology topology_;
};

}  // namespace fidelis
