#include "catalog/batch_transitions.h"

#include "catalog/catalog_keys.h"
#include "catalog/restripe_state.h"
#include "catalog/withdrawal.h"
#include "reed_solomon/reed_solomon.h"

namespace fidelis {
namespace {

std::string make_width_key(uint64_t attempt_id, uint32_t data_slot_count) {
  return fmt::format("{}widths/{:02}", make_placement_prefix(attempt_id), data_slot_count);
}

}  // namespace

Result<const Batch*> get_ingesting_batch(const CatalogSnapshot& snapshot, uint64_t attempt_id) {
  const Batch* batch = snapshot.find_batch(attempt_id);
  if (batch == nullptr) {
    return make_error(ErrorCode::kNotFound, "unknown ingest: attempt_id={:016x}", attempt_id);
  }
  if (batch->is_ingesting()) return batch;
  const std::string outcome = batch->is_committed() ? "committed"
                              : batch->record.state() == proto::BATCH_STATE_WITHDRAWN
                                  ? "withdrawn"
                                  : "aborted: " + batch->record.abort_reason();
  return make_error(ErrorCode::kFailedPrecondition,
                    "the ingest of batch \"{}\" (attempt_id={:016x}) was {}",
                    batch->record.batch_name(), attempt_id, outcome);
}

void add_record_change(const Batch& batch, const proto::BatchRecord& record,
                       Transaction& transaction) {
  const std::string key = make_batch_key(record.attempt_id());
  transaction.require_revision(key, batch.mod_revision).put_value(key, record.SerializeAsString());
}

void add_attempt_deletions(uint64_t attempt_id, Transaction& transaction) {
  transaction.delete_key(make_lease_key(attempt_id))
      .delete_prefix(make_manifest_prefix(attempt_id))
      .delete_prefix(PartKeys(attempt_id).prefix)
      .delete_prefix(make_placement_prefix(attempt_id))
      .delete_prefix(make_stripe_prefix(attempt_id));
}

std::string make_placement_prefix(uint64_t attempt_id) {
  return fmt::format("placements/{:016x}/", attempt_id);
}

void add_stripe_width(uint64_t attempt_id, uint32_t data_slot_count, Transaction& transaction) {
  transaction.put_value(make_width_key(attempt_id, data_slot_count), "");
}

uint32_t find_max_stripe_width(const CatalogSnapshot& snapshot, uint64_t attempt_id) {
  uint32_t count = kMaxDataSlotCount;
  while (count != 0 && snapshot.find_value(make_width_key(attempt_id, count)) == nullptr) --count;
  return count;
}

void add_batch_removal(const Batch& batch, proto::BatchState state, const std::string& reason,
                       Transaction& transaction) {
  proto::BatchRecord record = omit_restripe_fields(batch.record);
  record.set_state(state);
  record.set_abort_reason(reason);
  record.clear_manifest();
  record.clear_withdrawn_sample_indexes();
  record.clear_carrierless_sites();
  const std::vector<uint64_t> hashes = hash_withdrawn_names(batch);
  record.mutable_withdrawn_name_hashes()->Assign(hashes.begin(), hashes.end());
  const std::set<uint32_t> sizes = list_long_name_sizes(batch);
  record.mutable_long_name_sizes()->Assign(sizes.begin(), sizes.end());
  add_record_change(batch, record, transaction);
  add_attempt_deletions(record.attempt_id(), transaction);
}

int64_t get_unix_seconds() {
  return std::chrono::system_clock::to_time_t(std::chrono::system_clock::now());
}

}  // namespace fidelis
