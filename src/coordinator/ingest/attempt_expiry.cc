#include "coordinator/ingest/attempt_expiry.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/log.h"
#include "catalog/batch_transitions.h"
#include "catalog/catalog_keys.h"
#include "catalog/restripe_state.h"
#include "coordinator/ingest/part_transitions.h"

namespace fidelis {
namespace {

/// A writer that misses its renewals for this long no longer occupies the write window.
constexpr Duration kWindowTimeout = 10s;

Transaction require_no_change(const CatalogSnapshot& snapshot, const std::string& key) {
  return Transaction().require_revision(key, snapshot.get_mod_revision(key));
}

/// A restripe has no lease key before its first renewal, and after a recovery.
bool has_open_writes(const CatalogSnapshot& snapshot) {
  return !snapshot.list_values(kLeasePrefix).empty() ||
         std::ranges::any_of(snapshot.get_batches(),
                             [](const auto& entry) { return entry.second->record.has_restripe(); });
}

}  // namespace

AttemptExpiry::AttemptExpiry(const CoordinatorContext& context)
    : context_(context),
      catalog_(context.catalog),
      timeout_(context.config.ingest_timeout),
      part_retention_(context.config.part_retention),
      interval_(std::min<Duration>(1s, timeout_ / 4)),
      task_(interval_, [this] { expire_attempts(); }) {}

void AttemptExpiry::expire_attempts() {
  if (!has_open_writes(*catalog_.get_snapshot())) return;
  const Result<SnapshotPointer> synchronized = catalog_.synchronize_snapshot();
  if (!synchronized) return;
  const CatalogSnapshot& snapshot = **synchronized;
  previous_observations_ = std::exchange(observations_, {});
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    if (batch->record.has_restripe()) expire_restripe(snapshot, *batch);
    if (!batch->is_ingesting()) continue;
    const std::string lease_key = make_lease_key(attempt_id);
    if (std::optional<PartSet> parts = PartSet::load_parts(snapshot, attempt_id)) {
      expire_parts(snapshot, *batch, std::move(*parts));
    } else if (observe_key(snapshot, lease_key) >= timeout_) {
      abort_attempt(snapshot, *batch,
                    fmt::format("it was not renewed for {} s", convert_to_seconds(timeout_)),
                    require_no_change(snapshot, lease_key));
    }
  }
}

void AttemptExpiry::expire_restripe(const CatalogSnapshot& snapshot, const Batch& batch) {
  const std::string lease_key = make_lease_key(batch.record.attempt_id());
  const bool is_outdated = is_restripe_outdated(batch.record);
  // The key's absence must not count towards the next restripe's timeout.
  const std::string observed_key =
      fmt::format("{}/{:016x}", lease_key, batch.record.restripe().stripes().writer_id());
  if (!is_outdated &&
      observe_revision(observed_key, snapshot.get_mod_revision(lease_key)) < timeout_)
    return;
  if (!commit_restripe_cancellation(
          context_, snapshot, batch,
          is_outdated ? Transaction() : require_no_change(snapshot, lease_key))) {
    return;
  }
  log_info("cancelled the restripe of batch_name={}: {}", batch.record.batch_name(),
           is_outdated ? "a withdrawal has followed its start" : "it was not renewed");
  std::ignore = context_.event_log.replicate_events();
}

// A transaction that fails is repeated in the next interval.
void AttemptExpiry::expire_parts(const CatalogSnapshot& snapshot, const Batch& batch,
                                 PartSet parts) {
  const PartKeys keys(parts.attempt_id);
  std::ignore = delete_abandoned_stripes(catalog_, batch, parts);
  bool has_released_window = false;
  for (proto::PartWriter& writer : *parts.allocation.mutable_writers()) {
    const std::string lease_key = keys.make_lease_key(writer.writer_id());
    const Duration inactive_duration = observe_key(snapshot, lease_key);
    if (inactive_duration >= timeout_) {
      std::ignore =
          catalog_.commit_transaction(require_no_change(snapshot, lease_key).delete_key(lease_key));
    } else if (inactive_duration >= kWindowTimeout && !writer.window_stripe_indexes().empty()) {
      writer.clear_window_stripe_indexes();
      has_released_window = true;
    }
  }
  Transaction transaction;
  if (has_released_window) {
    parts.add_allocation_change(transaction);
    std::ignore = catalog_.commit_transaction(std::move(transaction));
  } else if (parts.allocation.writers().empty() &&
             (parts.finished_parts.empty() ||
              observe_key(snapshot, keys.allocation) >= part_retention_)) {
    parts.add_guards(transaction);
    abort_attempt(snapshot, batch,
                  parts.finished_parts.empty() ? "its parts were not renewed"
                                               : "its parts were not committed in time",
                  std::move(transaction));
  }
}

void AttemptExpiry::abort_attempt(const CatalogSnapshot& snapshot, const Batch& batch,
                                  const std::string& reason, Transaction guards) {
  if (commit_abort(context_, snapshot, batch, reason, std::move(guards))) {
    log_info("aborted the ingest of batch_name={}: {}", batch.record.batch_name(), reason);
  }
}

Duration AttemptExpiry::observe_key(const CatalogSnapshot& snapshot, const std::string& key) {
  return observe_revision(key, snapshot.get_mod_revision(key));
}

Duration AttemptExpiry::observe_revision(const std::string& key, int64_t mod_revision) {
  Observation& observation = observations_[key];
  observation.mod_revision = mod_revision;
  // Counting intervals leaves out any time for which this process was paused.
  if (const auto known = previous_observations_.find(key);
      known != previous_observations_.end() &&
      known->second.mod_revision == observation.mod_revision) {
    observation.unchanged_duration = known->second.unchanged_duration + interval_;
  }
  return observation.unchanged_duration;
}

}  // namespace fidelis
