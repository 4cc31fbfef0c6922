#include "coordinator/ingest/attempt_expiry.h"

#include "base/log.h"
#include "catalog/batch_transitions.h"
#include "catalog/catalog_keys.h"

namespace fidelis {

AttemptExpiry::AttemptExpiry(Catalog& catalog, Duration timeout)
    : catalog_(catalog),
      timeout_(timeout),
      interval_(std::min<Duration>(1s, timeout / 4)),
      task_(interval_, [this] { abort_expired_attempts(); }) {}

void AttemptExpiry::abort_expired_attempts() {
  const std::map<uint64_t, Observation> previous = std::exchange(observations_, {});
  if (catalog_.get_snapshot()->list_values(kLeasePrefix).empty()) return;
  const Result<SnapshotPointer> snapshot = catalog_.synchronize_snapshot();
  if (!snapshot) return;
  for (const auto& [attempt_id, batch] : (*snapshot)->get_batches()) {
    if (!batch->is_ingesting()) continue;
    const std::string lease_key = make_lease_key(attempt_id);
    Observation& observation = observations_[attempt_id];
    observation.lease_revision = (*snapshot)->get_mod_revision(lease_key);
    // Counting intervals leaves out any time for which this process was paused.
    if (const auto known = previous.find(attempt_id);
        known != previous.end() && known->second.lease_revision == observation.lease_revision) {
      observation.unchanged_duration = known->second.unchanged_duration + interval_;
    }
    if (observation.unchanged_duration < timeout_) continue;
    const std::string reason =
        fmt::format("it was not renewed for {} s", convert_to_seconds(timeout_));
    Transaction transaction;
    transaction.require_revision(lease_key, observation.lease_revision);
    add_batch_removal(*batch, proto::BATCH_STATE_ABORTED, reason, transaction);
    if (catalog_.commit_transaction(std::move(transaction))) {
      log_info("aborted the ingest of batch_name={}: {}", batch->record.batch_name(), reason);
    }
  }
}

}  // namespace fidelis
