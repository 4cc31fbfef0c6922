#include "catalog/erasure_counts.h"

#include <algorithm>
#include <utility>

#include "catalog/event_history.h"
#include "catalog/lost_events.h"

namespace fidelis {

bool exceeds_withdrawals(uint32_t erased_sample_count, uint32_t erased_info_key_count,
                         const proto::BatchRecord& record) {
  return std::cmp_greater(erased_sample_count, record.withdrawn_sample_indexes_size()) ||
         std::cmp_greater(erased_info_key_count, record.erased_info_keys_size());
}

bool precedes_lost_event(const proto::BatchRecord& record,
                         std::span<const proto::CatalogEvent> events) {
  const std::vector<uint64_t> sequences = list_lost_sequences(events);
  return !sequences.empty() && sequences.back() > record.commit_sequence();
}

bool was_erasure_unverified(const proto::BatchRecord& record,
                            std::span<const proto::CatalogEvent> events) {
  return std::ranges::any_of(events, [&](const proto::CatalogEvent& event) {
    return std::ranges::count(event.unverified_erasure_attempt_ids(), record.attempt_id()) != 0;
  });
}

bool has_unverified_erasures(const CatalogSnapshot& snapshot) {
  const std::vector<proto::CatalogEvent> events = list_events(snapshot);
  return std::ranges::any_of(snapshot.list_committed_batches(), [&](const Batch* batch) {
    if (was_erasure_unverified(batch->record, events)) return false;
    const bool may_lack_withdrawal = precedes_lost_event(batch->record, events);
    return std::ranges::any_of(batch->stripes, [&](const auto& stripe) {
      return stripe != nullptr &&
             exceeds_withdrawals(
                 stripe->erased_sample_count, stripe->erased_info_key_count,
                 may_lack_withdrawal ? proto::BatchRecord::default_instance() : batch->record);
    });
  });
}

}  // namespace fidelis
