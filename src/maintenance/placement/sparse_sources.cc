#include "maintenance/placement/sparse_sources.h"

#include <algorithm>

namespace fidelis {
namespace {

constexpr uint32_t kSiteColumn = UINT32_MAX;

std::pair<uint32_t, uint32_t> get_group_key(const proto::Slot& slot) {
  return {slot.site_group_index(),
          slot.kind() == proto::SLOT_KIND_SITE ? kSiteColumn : slot.sample_group_index()};
}

}  // namespace

std::optional<SparseSources> SparseSourceIndex::find_sources(uint64_t attempt_id,
                                                             const proto::SparseSlot& slot) {
  ReadableStripes stripes;
  auto site_slot = find_source(attempt_id, {slot.site_group_index(), kSiteColumn}, stripes);
  if (!site_slot) return std::nullopt;
  SparseSources sources{std::move(*site_slot), {}};
  for (uint32_t offset = 0; offset < slot.sample_group_count(); ++offset) {
    auto tile = find_source(
        attempt_id, {slot.site_group_index(), slot.first_sample_group_index() + offset}, stripes);
    if (!tile) return std::nullopt;
    sources.tiles.push_back(std::move(*tile));
  }
  return sources;
}

const std::vector<SparseSourceIndex::Entry>& SparseSourceIndex::index_batch(uint64_t attempt_id) {
  const auto [batch, is_new] = batches_.try_emplace(attempt_id);
  std::vector<Entry>& entries = batch->second;
  if (!is_new) return entries;
  const BatchPolicy policy = table_.get_batch(attempt_id);
  for (auto stripe_id = table_.find_next_stripe({attempt_id, policy.first_stripe_index});
       stripe_id && stripe_id->attempt_id == attempt_id &&
       policy.covers_stripe(stripe_id->stripe_index);
       stripe_id = table_.find_next_stripe({attempt_id, stripe_id->stripe_index + 1})) {
    const proto::Stripe stripe = table_.find_record(*stripe_id)->parse_stripe();
    for (const proto::Slot& slot : stripe.slots()) {
      if (slot.kind() == proto::SLOT_KIND_PARITY) break;
      entries.push_back({get_group_key(slot), stripe.stripe_index()});
    }
  }
  std::ranges::sort(entries, {}, &Entry::key);
  return entries;
}

std::optional<proto::SourceSlot> SparseSourceIndex::find_source(uint64_t attempt_id, GroupKey key,
                                                                ReadableStripes& stripes) {
  const auto entries = std::ranges::equal_range(index_batch(attempt_id), key, {}, &Entry::key);
  const StripeRecord* const record =
      entries.size() == 1 && table_.get_batch(attempt_id).covers_stripe(entries[0].stripe_index)
          ? table_.find_record({attempt_id, entries[0].stripe_index})
          : nullptr;
  if (record == nullptr) {
    // The batch was indexed while the table had other stripes than the committed ones.
    batches_.erase(attempt_id);
    return std::nullopt;
  }
  const auto [found, is_new] = stripes.try_emplace(entries[0].stripe_index);
  proto::Stripe& stripe = found->second;
  if (is_new) {
    stripe = record->parse_stripe();
    const StripeAssessment assessment = table_.assess_record(stripe, record->revision);
    if (assessment.needs_erasure()) return std::nullopt;
    for (const auto& [position, node_id] : assessment.substitute_node_ids) {
      get_mutable_chunk(stripe, position).set_node_id(node_id);
    }
  }
  const auto slot = std::ranges::find(stripe.slots(), key, get_group_key);
  if (slot == stripe.slots().end()) return std::nullopt;
  proto::SourceSlot source;
  source.set_stripe_index(stripe.stripe_index());
  source.set_slot_index(slot - stripe.slots().begin());
  proto::Slot& readable_slot = *source.mutable_slot() = *slot;
  readable_slot.clear_intervals();
  if (!has_complete_secondary(*slot) || !has_digest(slot->secondary())) {
    readable_slot.clear_secondary();
  }
  if (slot->primary().node_id() == 0 && readable_slot.secondary().node_id() == 0) {
    return std::nullopt;
  }
  return source;
}

}  // namespace fidelis
