#include "maintenance/placement/margin_guard.h"

#include "maintenance/placement/stripe_margin.h"

namespace fidelis {

MarginGuard::MarginGuard(const LoadModel& load, const proto::Stripe& stripe,
                         const StripeAssessment& assessment)
    : load_(load), recorded_slots_(get_slot_count(stripe)) {
  for (const ChunkPosition position : list_chunk_positions(stripe)) {
    if (assessment.substitute_node_ids.contains(position) ||
        (position.is_secondary && !has_complete_secondary(get_slot(stripe, position)))) {
      continue;
    }
    recorded_slots_[position.slot_index][position.is_secondary] =
        get_chunk(stripe, position).node_id();
  }
  planned_slots_ = recorded_slots_;
  const StripeMargins margins = compute_margins({});
  machine_margin_ = margins.machine_margin;
  rack_margin_ = margins.rack_margin;
}

StripeMargins MarginGuard::compute_margins(std::span<const ChunkMove> moves) const {
  std::vector<SlotNodes> slots = recorded_slots_;
  for (const ChunkMove move : moves) apply_move(move, slots);
  const bool has_labels = load_.get_capacity().labelled_rack_count != 0;
  return {compute_domain_margin(slots, slots, &NodeLoad::machine_index),
          has_labels ? compute_domain_margin(slots, slots, &NodeLoad::rack_index) : -1};
}

void MarginGuard::add_move(ChunkMove move) { apply_move(move, planned_slots_); }

bool MarginGuard::keeps_margins(std::span<const ChunkMove> moves) const {
  std::vector<SlotNodes> slots = recorded_slots_;
  std::vector<SlotNodes> alternative_slots = planned_slots_;
  for (const ChunkMove move : moves) {
    apply_move(move, slots);
    apply_move(move, alternative_slots);
  }
  return (rack_margin_ < 0 ||
          compute_domain_margin(slots, alternative_slots, &NodeLoad::rack_index) >= rack_margin_) &&
         compute_domain_margin(slots, alternative_slots, &NodeLoad::machine_index) >=
             machine_margin_;
}

void MarginGuard::apply_move(ChunkMove move, std::vector<SlotNodes>& slots) {
  uint32_t& node_id = slots[move.position.slot_index][move.position.is_secondary];
  if (node_id != 0) node_id = move.node_id;
}

int MarginGuard::compute_domain_margin(const std::vector<SlotNodes>& slots,
                                       const std::vector<SlotNodes>& alternative_slots,
                                       uint32_t NodeLoad::* domain_index) const {
  const auto list_domains = [&](const std::vector<SlotNodes>& slot_nodes) {
    std::vector<SlotMachines> domains(slot_nodes.size());
    for (size_t slot_index = 0; slot_index < domains.size(); ++slot_index) {
      for (const uint32_t node_id : slot_nodes[slot_index]) {
        if (node_id != 0) domains[slot_index].push_back(load_.get_node(node_id).*domain_index);
      }
    }
    return domains;
  };
  if (slots == alternative_slots) return compute_margin(list_domains(slots));
  return compute_margin(list_domains(slots), list_domains(alternative_slots));
}

}  // namespace fidelis
