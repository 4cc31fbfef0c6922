#include "coordinator/maintenance/erasure_request.h"

#include <algorithm>

#include "client/count/info_counts.h"
#include "storage/stripe_record.h"

namespace fidelis {

proto::EraseStripeRequest make_erasure_request(const Batch& batch, proto::Stripe stripe) {
  const auto& withdrawn = batch.record.withdrawn_sample_indexes();
  const int erased_count = std::min<int>(stripe.erased_sample_count(), withdrawn.size());
  std::vector<uint32_t> sample_indexes(withdrawn.begin() + erased_count, withdrawn.end());
  std::ranges::sort(sample_indexes);
  const auto& group_starts = batch.manifest->sample_group_starts();
  const bool has_counts = std::ranges::any_of(
      batch.manifest->info_keys(), [](const auto& key) { return is_count_key(key.name()); });

  proto::EraseStripeRequest request;
  for (uint32_t slot_index = 0; slot_index < get_data_slot_count(stripe); ++slot_index) {
    const proto::Slot& slot = stripe.slots(static_cast<int>(slot_index));
    proto::SlotErasure erasure;
    erasure.set_slot_index(slot_index);
    if (slot.kind() == proto::SLOT_KIND_TILE) {
      const uint32_t start = group_starts.at(static_cast<int>(slot.sample_group_index()));
      const uint32_t end = group_starts.at(static_cast<int>(slot.sample_group_index() + 1));
      for (const uint32_t index : sample_indexes) {
        if (index >= start && index < end) erasure.add_sample_indexes(index - start);
      }
    }
    if (slot.kind() == proto::SLOT_KIND_SITE ? has_counts : !erasure.sample_indexes().empty()) {
      *request.add_slots() = std::move(erasure);
    }
  }
  *request.mutable_stripe() = std::move(stripe);
  request.set_batch_name(batch.record.batch_name());
  request.set_erased_sample_count(withdrawn.size());
  return request;
}

}  // namespace fidelis
