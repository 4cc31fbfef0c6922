#include "maintenance/damage_listing.h"

#include <algorithm>
#include <map>
#include <set>

#include "catalog/restripe_state.h"
#include "maintenance/erasure_request.h"
#include "maintenance/maintenance_keys.h"
#include "model/record_span.h"
#include "model/region_set.h"

namespace fidelis {
namespace {

constexpr size_t kPageBytes = 4 << 20;

void add_regions(const proto::Manifest& manifest, proto::LostSlot& lost) {
  const auto group_index = static_cast<int>(lost.slot().site_group_index());
  for (const proto::SiteSpan& span : manifest.site_groups().at(group_index).spans()) {
    proto::Interval& region = *lost.add_regions();
    region.set_contig(manifest.contigs().at(static_cast<int>(span.contig_index())).name());
    region.set_start(std::max<int64_t>(span.first_position(), 0));
    // Scans of an earlier version's batch ignore the stored ends.
    const bool has_unknown_end =
        lost.slot().kind() == proto::SLOT_KIND_SITE && needs_span_correction(manifest);
    region.set_end(has_unknown_end
                       ? PositionRange().end
                       : std::max<int64_t>({span.max_end(), span.last_position() + 1, 1}));
  }
}

void add_sample_names(const Batch& batch, proto::LostSlot& lost) {
  const auto group_index = static_cast<int>(lost.slot().sample_group_index());
  const uint32_t start = batch.manifest->sample_group_starts().at(group_index);
  const uint32_t end = batch.manifest->sample_group_starts().at(group_index + 1);
  std::vector<bool> is_withdrawn(end - start);
  for (const uint32_t index : batch.record.withdrawn_sample_indexes()) {
    if (index >= start && index < end) is_withdrawn[index - start] = true;
  }
  for (uint32_t index = start; index < end; ++index) {
    if (is_withdrawn[index - start]) continue;
    lost.add_sample_names(batch.manifest->sample_names(static_cast<int>(index)));
  }
}

/// Returns the site groups whose scans derive the site columns from all remaining samples.
std::set<uint32_t> list_unerased_site_groups(const Batch& batch) {
  std::set<uint32_t> group_indexes;
  if (!has_sample_dependent_sites(batch)) return group_indexes;
  for (uint32_t index = 0; index < batch.stripes.size(); ++index) {
    const StoredStripe* stripe = find_current_stripe(batch, index);
    if (stripe == nullptr ||
        std::cmp_greater_equal(stripe->has_redacted_fields ? stripe->erased_sample_count : 0,
                               batch.record.withdrawn_sample_indexes_size())) {
      continue;
    }
    for (const SlotExtent& slot : stripe->data_slots) {
      if (slot.is_site) group_indexes.insert(slot.site_group_index);
    }
  }
  return group_indexes;
}

bool is_slot_lost(const proto::Slot& slot, uint32_t slot_index,
                  const StripeAssessment& assessment) {
  const auto& unreadable_chunks = assessment.substitute_node_ids;
  return unreadable_chunks.contains({slot_index, false}) &&
         (!has_complete_secondary(slot) || unreadable_chunks.contains({slot_index, true}));
}

std::optional<proto::Stripe> find_stripe(const CatalogSnapshot& snapshot, StripeId stripe_id) {
  const Batch* batch = snapshot.find_batch(stripe_id.attempt_id);
  const StoredStripe* stored = batch ? batch->find_stripe(stripe_id.stripe_index) : nullptr;
  return stored ? std::optional(stored->parse_stripe()) : std::nullopt;
}

}  // namespace

proto::ListDamageResponse list_lost_slots(const CatalogSnapshot& earlier_snapshot,
                                          const CatalogSnapshot& snapshot, const StripeTable& table,
                                          const proto::ListDamageRequest& request) {
  std::set<std::pair<uint64_t, uint32_t>> accepted_groups;
  const auto accepted = snapshot.parse_value<proto::AcceptedDamage>(kAcceptedDamageKey);
  for (const auto& group : accepted.site_groups()) {
    accepted_groups.emplace(group.attempt_id(), group.site_group_index());
  }
  proto::ListDamageResponse response;
  response.set_revision(snapshot.get_revision());
  std::map<const Batch*, std::set<uint32_t>> unerased_groups;
  size_t size_bytes = 0;
  for (const StripeId stripe_id : table.list_possibly_unreadable_stripes(
           {request.first_attempt_id(), request.first_stripe_index()})) {
    const Batch* batch = snapshot.find_batch(stripe_id.attempt_id);
    if (batch == nullptr || !batch->is_committed() ||
        find_current_stripe(*batch, stripe_id.stripe_index) == nullptr) {
      continue;
    }
    if (size_bytes >= kPageBytes) {
      response.set_next_attempt_id(stripe_id.attempt_id);
      response.set_next_stripe_index(stripe_id.stripe_index);
      break;
    }
    const StripeRecord& record = *table.find_record(stripe_id);
    const proto::Stripe stripe = record.parse_stripe();
    const std::optional<proto::Stripe> earlier_stripe = find_stripe(earlier_snapshot, stripe_id);
    const StripeAssessment assessment =
        assess_stripe(stripe, record.revision, {}, table.get_inventories(), table.get_load(), {},
                      earlier_stripe ? &*earlier_stripe : nullptr);
    if (assessment.margin >= 0) continue;
    if (!unerased_groups.contains(batch))
      unerased_groups[batch] = list_unerased_site_groups(*batch);
    for (uint32_t slot_index = 0; slot_index < get_data_slot_count(stripe); ++slot_index) {
      const proto::Slot& slot = stripe.slots(static_cast<int>(slot_index));
      if (!is_slot_lost(slot, slot_index, assessment)) continue;
      proto::LostSlot& lost = *response.add_slots();
      lost.set_batch_name(batch->record.batch_name());
      lost.set_attempt_id(stripe_id.attempt_id);
      lost.set_stripe_index(stripe_id.stripe_index);
      lost.set_slot_index(slot_index);
      *lost.mutable_slot() = slot;
      lost.set_erased_sample_count(stripe.erased_sample_count());
      add_regions(*batch->manifest, lost);
      if (slot.kind() == proto::SLOT_KIND_SITE) {
        lost.set_is_accepted(
            accepted_groups.contains({stripe_id.attempt_id, slot.site_group_index()}));
      } else if (unerased_groups[batch].contains(slot.site_group_index())) {
        lost.set_affects_all_samples(true);
      } else if (request.includes_sample_names()) {
        add_sample_names(*batch, lost);
      }
      size_bytes += lost.ByteSizeLong();
    }
  }
  return response;
}

}  // namespace fidelis
