#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "proto/stripe.pb.h"

namespace fidelis {

/// Returns k for a cluster of `machine_count` machines: 17, or `machine_count` - 6 so that a
/// stripe still fits with 3 machines down, and at least 1.
uint32_t choose_data_slot_count(size_t machine_count);

struct PlacementNode {
  uint32_t node_id = 0;
  std::string machine;
  /// Live, writable, and not on a drained machine.
  bool accepts_chunks = false;
  uint64_t available_bytes = 0;
};

/// Chooses nodes for chunks, from the load of all stripes that it has been told of. Thread-safe.
class StripePlacer {
 public:
  StripePlacer();
  ~StripePlacer();

  /// `nodes` are all registered nodes, dead ones included.
  void update_nodes(std::span<const PlacementNode> nodes);

  /// Accounts for a change of one stripe record. `previous` is null for a new record, and
  /// `current` for a deleted one.
  void update_stripe(const proto::Stripe* previous, const proto::Stripe* current);

  /// Assigns a node and a new generation to each primary whose node_id is 0 or in
  /// `failed_node_ids`, so that all primaries are on distinct machines. The stripe counts as load
  /// until update_stripe() reports its record.
  /// Errors: kUnavailable with too few machines; kResourceExhausted with too little disk space.
  Status place_primaries(proto::Stripe& stripe, std::span<const uint32_t> failed_node_ids);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace fidelis
