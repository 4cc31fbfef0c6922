#pragma once

#include <array>
#include <span>
#include <vector>

#include "maintenance/placement/stripe_assessment.h"

namespace fidelis {

struct ChunkMove {
  ChunkPosition position;
  uint32_t node_id = 0;
};

struct StripeMargins {
  int machine_margin = 0;
  /// -1 without labels.
  int rack_margin = -1;
};

/// Decides whether moves keep the machine margin and the rack margin of one stripe.
class MarginGuard {
 public:
  /// The margins count the chunks of `stripe` that `assessment` has found readable. `load` must
  /// outlive this object.
  MarginGuard(const LoadModel& load, const proto::Stripe& stripe,
              const StripeAssessment& assessment);

  /// Adds a move that may or may not be published. A slot has at most one.
  void add_move(ChunkMove move);
  /// Lets moves lower the rack margin to `rack_margin`.
  void limit_rack_margin(int rack_margin) { rack_margin_ = std::min(rack_margin_, rack_margin); }
  void ignore_machine_margin() { machine_margin_ = -1; }

  /// Whether the margins hold with all of `moves` and with any subset of the added ones.
  bool keeps_margins(std::span<const ChunkMove> moves) const;
  /// Returns the margins with all of `moves` and none of the added ones.
  StripeMargins compute_margins(std::span<const ChunkMove> moves) const;

 private:
  /// By ChunkPosition::is_secondary; 0 for a chunk that adds no margin.
  using SlotNodes = std::array<uint32_t, 2>;

  static void apply_move(ChunkMove move, std::vector<SlotNodes>& slots);
  int compute_domain_margin(const std::vector<SlotNodes>& slots,
                            const std::vector<SlotNodes>& alternative_slots,
                            uint32_t NodeLoad::* domain_index) const;

  const LoadModel& load_;
  std::vector<SlotNodes> recorded_slots_;
  std::vector<SlotNodes> planned_slots_;
  int machine_margin_ = 0;
  /// -1 without labels.
  int rack_margin_ = -1;
};

}  // namespace fidelis
