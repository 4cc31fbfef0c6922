#include "catalog/restripe_state.h"

#include <algorithm>
#include <utility>

#include "catalog/batch_transitions.h"
#include "catalog/catalog_keys.h"
#include "catalog/part_set.h"

namespace fidelis {

std::vector<uint32_t> list_current_stripes(const proto::BatchRecord& record,
                                           const proto::Manifest& manifest) {
  proto::StripeRange range = record.current_stripes();
  if (!record.has_current_stripes()) range.set_end_stripe_index(manifest.stripe_count());
  std::vector<uint32_t> indexes;
  for (uint32_t index = range.first_stripe_index(); index < range.end_stripe_index(); ++index) {
    if (!is_stripe_abandoned(record, index)) indexes.push_back(index);
  }
  return indexes;
}

const StoredStripe* find_current_stripe(const Batch& batch, uint32_t stripe_index) {
  const proto::BatchRecord& record = batch.record;
  const bool is_current = record.has_current_stripes()
                              ? contains_stripe(record.current_stripes(), stripe_index)
                              : !contains_stripe(record.restripe().stripes(), stripe_index);
  return is_current ? batch.find_stripe(stripe_index) : nullptr;
}

uint32_t count_issued_stripes(const Batch& batch) {
  const auto& bounds = batch.record.abandoned_stripe_bounds();
  return std::max({batch.manifest->stripe_count(), bounds.empty() ? 0 : *bounds.rbegin(),
                   batch.record.issued_stripe_count()});
}

proto::BatchRecord omit_restripe_fields(proto::BatchRecord record) {
  record.clear_current_stripes();
  record.clear_restripe();
  record.clear_issued_stripe_count();
  return record;
}

bool is_restripe_outdated(const proto::BatchRecord& record) {
  const proto::Restripe& restripe = record.restripe();
  return std::cmp_not_equal(restripe.withdrawn_sample_count(),
                            record.withdrawn_sample_indexes_size()) ||
         std::cmp_not_equal(restripe.erased_info_key_count(), record.erased_info_keys_size());
}

bool has_unerased_restripe(const proto::BatchRecord& record) {
  return record.has_restripe() &&
         (record.restripe().has_unerased_sources() || is_restripe_outdated(record));
}

Result<const Batch*> get_restriping_batch(const CatalogSnapshot& snapshot, uint64_t attempt_id,
                                          uint64_t writer_id) {
  const Batch* batch = snapshot.find_batch(attempt_id);
  if (batch == nullptr || !batch->is_committed()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the batch of attempt_id={:016x} has been withdrawn or lost", attempt_id);
  }
  const proto::BatchRecord& record = batch->record;
  if (record.has_restripe() && record.restripe().stripes().writer_id() == writer_id &&
      !is_restripe_outdated(record)) {
    return batch;
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "the restripe of batch \"{}\" was cancelled by a withdrawal, by a later "
                    "restripe or by its timeout; run it again",
                    record.batch_name());
}

Result<const Batch*> get_writable_batch(const CatalogSnapshot& snapshot,
                                        const proto::Stripe& stripe) {
  const Batch* batch = snapshot.find_batch(stripe.attempt_id());
  if (batch == nullptr || !batch->is_committed() ||
      stripe.stripe_index() >= batch->record.issued_stripe_count()) {
    return get_ingesting_batch(snapshot, stripe.attempt_id());
  }
  FIDELIS_TRY(get_restriping_batch(snapshot, stripe.attempt_id(), stripe.writer_id()));
  if (contains_stripe(batch->record.restripe().stripes(), stripe.stripe_index())) return batch;
  return make_error(ErrorCode::kInvalidArgument, "the restripe has not reserved stripe_index={}",
                    stripe.stripe_index());
}

Transaction require_writable_batch(const Batch& batch) {
  const uint64_t attempt_id = batch.record.attempt_id();
  return batch.is_committed()
             ? Transaction().require_revision(make_batch_key(attempt_id), batch.mod_revision)
             : Transaction().require_presence(make_lease_key(attempt_id));
}

void add_restripe_cancellation(proto::BatchRecord& record, Transaction& transaction) {
  const uint64_t attempt_id = record.attempt_id();
  const proto::StripeRange& range = record.restripe().stripes();
  transaction.delete_key(make_lease_key(attempt_id))
      .delete_prefix(make_placement_prefix(attempt_id))
      .deletions.push_back({make_stripe_key(attempt_id, range.first_stripe_index()),
                            make_stripe_key(attempt_id, range.end_stripe_index())});
  record.clear_restripe();
}

}  // namespace fidelis
