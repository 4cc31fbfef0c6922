#include "coordinator/backup/restripe_checks.h"

#include <algorithm>

#include "catalog/restripe_state.h"
#include "coordinator/planning/batch_index.h"
#include "maintenance/placement/chunk_position.h"
#include "maintenance/placement/stripe_margin.h"
#include "model/stripe_record.h"

namespace fidelis {
namespace {

struct Margins {
  int machine_margin = 0;
  int rack_margin = 0;
};

Margins compute_margins(const proto::Stripe& stripe,
                        const std::map<uint32_t, FailureDomains>& nodes, bool counts_down_nodes) {
  std::vector<SlotMachines> machines(get_slot_count(stripe));
  std::vector<SlotMachines> racks(machines.size());
  for (uint32_t slot_index = 0; slot_index < machines.size(); ++slot_index) {
    const proto::Slot& slot = stripe.slots(static_cast<int>(slot_index));
    for (const bool is_secondary : {false, true}) {
      const auto node = nodes.find(get_chunk(slot, is_secondary).node_id());
      if (node == nodes.end() || (!node->second.is_live && !counts_down_nodes) ||
          (is_secondary && !has_complete_secondary(slot))) {
        continue;
      }
      machines[slot_index].push_back(node->second.machine_index);
      racks[slot_index].push_back(node->second.rack_index);
    }
  }
  return {compute_margin(machines), compute_margin(racks)};
}

bool has_same_content(const proto::Slot& left, const proto::Slot& right) {
  return left.primary().digest() == right.primary().digest() &&
         left.primary().size_bytes() == right.primary().size_bytes() &&
         left.primary().index_size_bytes() == right.primary().index_size_bytes() &&
         left.cell_digest() == right.cell_digest() &&
         left.has_secondary() == right.has_secondary() &&
         left.is_secondary_partial() == right.is_secondary_partial();
}

bool claims_further_erasure(const StoredStripe& stripe, const StoredStripe& source) {
  return stripe.erased_sample_count >
             (source.has_redacted_fields ? source.erased_sample_count : 0) ||
         stripe.erased_info_key_count > source.erased_info_key_count;
}

}  // namespace

Result<Batch> apply_restripe(const Batch& batch) {
  const proto::StripeRange& range = batch.record.restripe().stripes();
  Batch restriped = batch;
  *restriped.record.mutable_current_stripes() = range;
  restriped.record.clear_restripe();
  for (uint32_t index = range.first_stripe_index(); index < range.end_stripe_index(); ++index) {
    if (batch.find_stripe(index) != nullptr) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "the restripe of batch \"{}\" lacks stripe_index={}; run it again",
                      batch.record.batch_name(), index);
  }
  std::fill_n(restriped.stripes.begin(), range.first_stripe_index(), nullptr);
  return restriped;
}

std::map<uint32_t, FailureDomains> list_failure_domains(std::span<const PlacementNode> nodes,
                                                        const NodeRegistry& registry) {
  std::set<uint32_t> live_node_ids;
  for (const auto& node : registry.list_live_nodes()) live_node_ids.insert(node.node_id());
  std::map<std::pair<bool, std::string_view>, uint32_t> indexes;
  const auto get_index = [&](bool is_rack, std::string_view name) {
    return indexes.try_emplace({is_rack, name}, indexes.size()).first->second;
  };
  std::map<uint32_t, FailureDomains> domains;
  for (const PlacementNode& node : nodes) {
    const bool is_live = live_node_ids.contains(node.node_id);
    if (!is_live && node.is_drained) continue;
    const uint32_t machine_index = get_index(false, node.machine);
    domains[node.node_id] = {
        machine_index, node.rack.empty() ? machine_index : get_index(true, node.rack), is_live};
  }
  return domains;
}

int compute_rack_margin(const proto::Stripe& stripe,
                        const std::map<uint32_t, FailureDomains>& nodes) {
  return compute_margins(stripe, nodes, /*counts_down_nodes=*/true).rack_margin;
}

Result<uint32_t> count_incomplete_stripes(const Batch& batch, const Batch& restriped,
                                          const std::map<uint32_t, FailureDomains>& nodes,
                                          const StripeCapacity& capacity,
                                          std::optional<uint32_t> min_rack_margin) {
  const auto compute_batch_margins = [&](bool counts_down_nodes) {
    Margins least{INT_MAX, capacity.labelled_rack_count == 0 ? -1 : INT_MAX};
    for (uint32_t index = 0; index < batch.stripes.size(); ++index) {
      const StoredStripe* stored = find_current_stripe(batch, index);
      if (stored == nullptr) continue;
      const Margins margins = compute_margins(stored->parse_stripe(), nodes, counts_down_nodes);
      least = {std::min(least.machine_margin, margins.machine_margin),
               std::min(least.rack_margin, margins.rack_margin)};
    }
    return least;
  };
  Margins required = compute_batch_margins(/*counts_down_nodes=*/false);
  // The batch would regain this margin when its machines return, and the new stripes would not.
  const int present_rack_margin = compute_batch_margins(/*counts_down_nodes=*/true).rack_margin;
  int kept_rack_margin = present_rack_margin;
  if (min_rack_margin && std::cmp_less(*min_rack_margin, kept_rack_margin)) {
    kept_rack_margin = static_cast<int>(*min_rack_margin);
  }
  required.rack_margin = std::min(required.rack_margin, kept_rack_margin);
  uint32_t incomplete_count = 0;
  int final_rack_margin = kept_rack_margin;
  for (const auto& stored : restriped.stripes) {
    if (!stored) continue;
    const proto::Stripe stripe = stored->parse_stripe();
    const bool lacks_secondary = std::ranges::any_of(stripe.slots(), [](const proto::Slot& slot) {
      return slot.has_secondary() && slot.secondary().node_id() == 0;
    });
    const Margins margins = compute_margins(stripe, nodes, /*counts_down_nodes=*/false);
    const int promised_rack_margin =
        capacity.get_promised_rack_margin(has_complete_secondaries(stripe));
    if (lacks_secondary || margins.machine_margin < required.machine_margin ||
        margins.rack_margin < std::min(required.rack_margin, promised_rack_margin)) {
      ++incomplete_count;
    }
    final_rack_margin = std::min(final_rack_margin, margins.rack_margin);
  }
  if (incomplete_count != 0 || final_rack_margin == kept_rack_margin) return incomplete_count;
  return make_error(
      ErrorCode::kFailedPrecondition,
      "the new stripes would lower its rack margin from {} to {}, so it keeps its "
      "stripes. {}, or accept that with --min-rack-margin {}",
      present_rack_margin, final_rack_margin,
      required.rack_margin < kept_rack_margin ? "Start the machines that are down" : "Add racks",
      final_rack_margin);
}

Status check_restriped_content(const Batch& batch, const Batch& restriped,
                               const std::set<std::string>& restored_digests) {
  FIDELIS_TRY(BatchIndex::build_index(*batch.manifest, restriped));
  const BatchIndex index = FIDELIS_TRY(BatchIndex::build_index(*batch.manifest, batch));
  for (const auto& stored : restriped.stripes) {
    if (!stored) continue;
    const proto::Stripe stripe = stored->parse_stripe();
    for (uint32_t slot_index = 0; slot_index < get_data_slot_count(stripe); ++slot_index) {
      const proto::Slot& slot = stripe.slots(static_cast<int>(slot_index));
      const SlotPosition position =
          slot.kind() == proto::SLOT_KIND_SITE
              ? index.get_site_slot(slot.site_group_index())
              : index.get_tile_slot(slot.site_group_index(), slot.sample_group_index());
      const StoredStripe& source = *batch.stripes[position.stripe_index];
      const std::string_view bytes =
          source.get_serialized_slot(source.data_slots[position.slot_index]);
      proto::Slot source_slot;
      source_slot.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
      const bool has_expected_content =
          has_same_content(slot, source_slot) || restored_digests.contains(slot.primary().digest());
      if (has_expected_content && !claims_further_erasure(*stored, source)) continue;
      return make_error(ErrorCode::kFailedPrecondition,
                        "stripe_index={} slot_index={} differs from the chunk of batch \"{}\", as "
                        "after an erasure; run the restripe again",
                        stripe.stripe_index(), slot_index, batch.record.batch_name());
    }
  }
  return {};
}

}  // namespace fidelis
