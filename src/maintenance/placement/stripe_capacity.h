#pragma once

#include <set>
#include <span>

#include "base/result.h"
#include "maintenance/placement/placement_node.h"

namespace fidelis {

/// How many primaries of one stripe the undrained machines can hold.
struct StripeCapacity {
  size_t machine_count = 0;
  /// Each machine without a label counts as one.
  size_t rack_count = 0;
  size_t labelled_rack_count = 0;
  /// With at most 3 primaries in each rack.
  size_t spread_slot_count = 0;

  static StripeCapacity measure_capacity(std::span<const PlacementNode> nodes);

  /// Whether a new stripe must have at most 3 primaries in each rack.
  bool requires_rack_spread() const;
  /// The rack losses that a stripe which fits the racks survives once the cluster has settled.
  int get_promised_rack_margin(bool has_complete_secondaries) const;
  size_t get_max_slot_count() const {
    return requires_rack_spread() ? spread_slot_count : machine_count;
  }
  bool operator==(const StripeCapacity&) const = default;
};

/// Returns k: 17, or `max_slot_count` - 6 so that a stripe still fits without 3 machines or one
/// rack, and at least 1.
uint32_t choose_data_slot_count(size_t max_slot_count);

/// Returns the k of a new ingest, for the machines that are neither drained nor vacant.
uint32_t choose_ingest_data_slot_count(std::span<const PlacementNode> nodes);

/// Errors: kResourceExhausted unless those of `nodes` that accept chunks can hold a stripe of full
/// width, and one of `min_slot_count` slots.
Status check_writable_capacity(std::span<const PlacementNode> nodes, size_t min_slot_count = 0);

/// Returns the labelled racks with a larger share of the disks than they may hold of a stripe.
std::set<std::string> find_oversized_racks(std::span<const PlacementNode> nodes);

}  // namespace fidelis
