#include "coordinator/planning/grant_issuer.h"

#include <algorithm>
#include <bit>

#include "catalog/pending_events.h"
#include "coordinator/operations/grant_keys.h"
#include "reed_solomon/reed_solomon.h"
#include "rpc/grant_signature.h"

namespace fidelis {
namespace {

/// Every read carries one grant, and each grant costs a plan one HMAC.
constexpr int kMaxStripeCount = 32;
constexpr int kMaxSparseChunkCount = 16;

/// Returns whether a tile of `slot_mask` still holds a withdrawn sample.
bool add_hidden_samples(const Batch& batch, uint32_t stripe_index, uint32_t slot_mask,
                        proto::Grant& grant) {
  const StoredStripe& stripe = *batch.stripes[stripe_index];
  const auto& withdrawn = batch.record.withdrawn_sample_indexes();
  if (std::cmp_greater_equal(stripe.erased_sample_count, withdrawn.size())) return false;
  std::vector<uint32_t> unerased(withdrawn.begin() + stripe.erased_sample_count, withdrawn.end());
  std::ranges::sort(unerased);
  const auto& starts = batch.manifest->sample_group_starts();
  const int former_count = grant.hidden_samples_size();
  for (; slot_mask != 0; slot_mask &= slot_mask - 1) {
    const uint32_t slot_index = std::countr_zero(slot_mask);
    if (stripe.data_slots[slot_index].is_site) continue;
    const auto group = static_cast<int>(stripe.data_slots[slot_index].sample_group_index);
    const std::span samples(std::ranges::lower_bound(unerased, starts[group]),
                            std::ranges::lower_bound(unerased, starts[group + 1]));
    if (samples.empty()) continue;
    proto::HiddenSamples& hidden = *grant.add_hidden_samples();
    hidden.set_stripe_index(stripe_index);
    hidden.set_slot_index(slot_index);
    for (const uint32_t sample : samples) hidden.add_sample_indexes(sample - starts[group]);
  }
  return grant.hidden_samples_size() > former_count;
}

/// Returns whether a site chunk of `slot_mask` still holds INFO values that a withdrawal hides.
bool add_redacted_site_slots(const Batch& batch, const InfoRedaction& redaction,
                             uint32_t stripe_index, uint32_t slot_mask, proto::Grant& grant) {
  const StoredStripe& stripe = *batch.stripes[stripe_index];
  const bool masks_counts =
      std::cmp_less(stripe.erased_sample_count, batch.record.withdrawn_sample_indexes_size()) ||
      (redaction.has_block_spans && !stripe.has_redacted_fields);
  const bool has_hidden_keys =
      redaction.has_undecided_keys ||
      std::cmp_less(stripe.erased_info_key_count, batch.record.erased_info_keys_size());
  if (!has_hidden_keys && (!masks_counts || !redaction.has_sample_dependent_info)) return false;
  const int former_count = grant.redacted_site_slots_size();
  for (; slot_mask != 0; slot_mask &= slot_mask - 1) {
    const uint32_t slot_index = std::countr_zero(slot_mask);
    if (!stripe.data_slots[slot_index].is_site) continue;
    proto::RedactedSiteSlot& slot = *grant.add_redacted_site_slots();
    slot.set_stripe_index(stripe_index);
    slot.set_slot_index(slot_index);
    slot.set_masks_counts(masks_counts);
  }
  return grant.redacted_site_slots_size() > former_count;
}

uint32_t get_sample_group_number(const StoredStripe& stripe, size_t slot_index) {
  if (slot_index >= stripe.data_slots.size()) return kParityGroupNumber;
  const auto& slot = stripe.data_slots[slot_index];
  return slot.is_site ? kSiteGroupNumber : kFirstTileGroupNumber + slot.sample_group_index;
}

void add_stripe(const Batch& batch, const InfoRedaction& redaction, uint32_t stripe_index,
                uint32_t slot_mask, proto::Grant& grant) {
  const StoredStripe& stripe = *batch.stripes[stripe_index];
  const size_t data_slot_count = stripe.data_slots.size();
  const bool has_redacted_sites =
      add_redacted_site_slots(batch, redaction, stripe_index, slot_mask, grant);
  if (!add_hidden_samples(batch, stripe_index, slot_mask, grant) && !has_redacted_sites &&
      std::cmp_equal(std::popcount(slot_mask), data_slot_count)) {
    slot_mask = (1U << (data_slot_count + kParitySlotCount)) - 1;
  }
  grant.add_stripe_indexes(stripe_index);
  grant.add_slot_masks(slot_mask);
  // Only the versions that an erasure of samples has replaced must be refused.
  if (batch.record.withdrawn_sample_indexes().empty()) return;
  for (; slot_mask != 0; slot_mask &= slot_mask - 1) {
    const size_t slot_index = std::countr_zero(slot_mask);
    grant.add_min_versions(slot_index < data_slot_count ? stripe.data_slots[slot_index].version
                                                        : stripe.version);
    grant.add_sample_group_numbers(get_sample_group_number(stripe, slot_index));
  }
}

}  // namespace

Result<GrantIssuer> GrantIssuer::create_issuer(const CatalogSnapshot& snapshot,
                                               const PeerIdentity& peer) {
  GrantIssuer issuer;
  if (peer.role == Role::kServer) return issuer;
  issuer.key_ = FIDELIS_TRY(read_signing_key(snapshot));
  issuer.user_fingerprint_ = peer.key_fingerprint;
  // Nodes must refuse the grant once a pending withdrawal is published.
  issuer.revision_ = get_published_revision(snapshot);
  return issuer;
}

std::string GrantIssuer::sign_write_grant(const proto::Stripe& placed_stripe) const {
  if (key_.empty()) return "";
  proto::Grant grant;
  *grant.mutable_placed_stripe() = placed_stripe;
  return get_thread_signer(key_).sign_grant(grant, user_fingerprint_);
}

proto::Grant& GrantIssuer::start_grant(const Batch& batch) const {
  // Kept, so that its lists are allocated once.
  thread_local proto::Grant grant;
  grant.Clear();
  grant.set_attempt_id(batch.record.attempt_id());
  grant.set_revision(revision_);
  grant.set_withdrawn_sample_count(batch.record.withdrawn_sample_indexes_size());
  grant.set_erased_info_key_count(batch.record.erased_info_keys_size());
  return grant;
}

void GrantIssuer::add_sparse_grants(const Batch& batch, std::span<const SelectedSparseSlot> slots,
                                    SignedGrants& grants) const {
  if (key_.empty()) return;
  for (auto next = slots.begin(); next != slots.end();) {
    proto::Grant& grant = start_grant(batch);
    for (; next != slots.end() && grant.sparse_chunks_size() < kMaxSparseChunkCount; ++next) {
      proto::GrantedSparseChunk& chunk = *grant.add_sparse_chunks();
      chunk.set_stripe_index(next->stripe_index);
      chunk.set_slot_index(next->extent->slot_index);
      chunk.set_version(next->extent->version);
      chunk.set_first_sample_group_index(next->extent->first_sample_group_index);
      chunk.set_sample_group_count(next->extent->sample_group_count);
    }
    grants.Add(get_thread_signer(key_).sign_grant(grant, user_fingerprint_));
  }
}

void GrantIssuer::add_grants(const Batch& batch, const InfoRedaction& redaction,
                             std::span<const SlotPosition> slots, SignedGrants& grants) const {
  if (key_.empty()) return;
  std::vector<SlotPosition> sorted(slots.begin(), slots.end());
  std::ranges::sort(sorted, {}, [](SlotPosition slot) -> uint32_t { return slot.stripe_index; });
  for (auto next = sorted.begin(); next != sorted.end();) {
    proto::Grant& grant = start_grant(batch);
    while (next != sorted.end() && grant.stripe_indexes_size() < kMaxStripeCount) {
      const uint32_t stripe_index = next->stripe_index;
      uint32_t slot_mask = 0;
      for (; next != sorted.end() && next->stripe_index == stripe_index; ++next) {
        slot_mask |= 1U << next->slot_index;
      }
      add_stripe(batch, redaction, stripe_index, slot_mask, grant);
    }
    grant.set_has_sample_dependent_info(redaction.has_sample_dependent_info);
    grant.set_has_block_spans(redaction.has_block_spans);
    grant.set_has_visible_optional_keys(redaction.has_optional_keys &&
                                        !redaction.has_undecided_keys);
    if (!grant.redacted_site_slots().empty()) {
      grant.mutable_hidden_key_indexes()->Assign(redaction.hidden_key_indexes.begin(),
                                                 redaction.hidden_key_indexes.end());
      grant.mutable_visible_key_indexes()->Assign(redaction.visible_key_indexes.begin(),
                                                  redaction.visible_key_indexes.end());
      grant.mutable_count_key_indexes()->Assign(redaction.count_key_indexes.begin(),
                                                redaction.count_key_indexes.end());
    }
    grants.Add(get_thread_signer(key_).sign_grant(grant, user_fingerprint_));
  }
}

}  // namespace fidelis
